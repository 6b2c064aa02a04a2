# Calls that were stuck counted as `ok` in the metrics

**Fixed.** Found by a review of the metrics, by reading.

## How it showed

K79. A call that waited behind a dead kernel got 202, and `crank_requests_total` counted a success.

## Cause

There was no outcome for a call that has not ended.

## Fix

Such a call counts as `running`. A node cannot tell it from one that waits on purpose, so it is still not timed, and `CrankStreamStuck` tells of the cause. The flood of notices that `crank status` passed over was not shown to have harmed anyone.

## Test

`a_call_that_has_not_ended_is_not_counted_as_ok`.

## Cost

None.
