# In TypeScript, a sleep until a moment that had passed stalled its request

Reproduction: `ts-past-deadline-stalls`

## How it showed

`ctx.sleep(due - Date.now())` threw after a slow call. The request had had an effect, so it stalled.

## Cause

A duration below 0 was taken for a mistake.

## Fix

It counts as 0, as in `setTimeout`, for sleeps, timers and timeouts. `NaN` still throws.

## Test

`deliveries::a_sleep_until_a_moment_that_has_passed_takes_no_time`.

## Cost

None.
