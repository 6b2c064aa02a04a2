# New rules were called refused after the map had taken them

Reproduction: `rules-refused-with-an-effect`

## How it showed

`POST /v1/rules` answered `refused`, and had shut older releases out of the cluster for good.

## Cause

The handler changed the map first, and then passed on kernel 0's refusal as its own.

## Fix

Whatever goes wrong after the map has changed is `unknown`. A deploy had the same fault, and now says `unknown` when a passing trouble stops it after its
first install. A module that a later kernel finds unfit is still `refused`: it stays installed on some kernels, and is never released.

## Test

`levers::new_rules_that_the_map_has_taken_are_not_called_refused`. It failed without the fix.

## Cost

None.

## Independent check

The reproduction is gone, and the test failed with the kernel's refusal passed on. By reading, `crank` does not call a command refused after a try whose outcome is unknown.
