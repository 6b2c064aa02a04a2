# New rules were called refused after the map had taken them

Reproduction: `rules-refused-with-an-effect`

Found by the review of `72f2b53`.

## How it showed

`POST /v1/rules` answered `refused`, and had shut older releases out of the cluster for good.

## Cause

The handler changed the map first, and then passed on kernel 0's refusal as its own.

## Fix

Whatever goes wrong after the map has changed is `unknown`. A deploy that is stopped before its release is still `refused`, since
[a module that is only installed has no effect](unreleased-code-runs.md). One that a later deploy has overtaken says `unknown`.

## Test

`levers::new_rules_that_the_map_has_taken_are_not_called_refused`. It failed without the fix.

## Cost

None.

## Independent check

The reproduction is gone, and the test failed with the kernel's refusal passed on. By reading, `crank` does not call a command refused after a try whose outcome is unknown.
