# A read with `?before=2020` gave today's balance

Reproduction: `unknown-parameter-ignored`

## Cause

Each handler chose whether to refuse unknown parameters, and only one did.

## Fix

Every `/v1` route refuses those that its OpenAPI description lacks. Three bodies that ignored unknown members refuse them too.

## Test

`user_input::a_parameter_that_a_route_does_not_have_is_refused`.

## Cost

One pass over the query, if there is one.
