# A 429 to a repeat hid a charge whose answer was lost

Reproduction: `retry-after-hides-a-charge`

## Cause

The last response was given as the call's answer, though a 429 says nothing of earlier attempts. A `Retry-After` that was a date was ignored.

## Fix

Such a write ends as `timeout`. Dates are read, by the server's clock. A wait that does not fit in the timeout still ends the call at once, since waiting could not change the answer.

## Test

The tests in `server/src/outbound/attempts.rs`.

## Cost

None.
