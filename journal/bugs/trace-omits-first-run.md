# After a vouch, a trace left out the run of a call that had moved the money

Reproduction: none but its tests.

Who found it is not recorded.

## How it showed

Lost batches had sent a call, which [came again and was answered with its first result](unacknowledged-call-runs-again.md). The request's trace had only the second delivery, which runs no handler and writes nothing.
And the trace of the first run failed with "there is no delivery", or followed the lost cause's name to whichever request had that name now.

## Cause

A trace joins deliveries by the name of their cause. That of the first run was in a lost batch, and names are given out again after a loss.

## Fix

The incident of a first run keeps its lost cause and its place in the stream, and an observed repeat names them. The trace looks for the first run there, and puts it under the repeat. The reply to the lost caller is not listed as pending.

A trace that is asked for by a delivery checks that it has reached that delivery. If the way back broke between two kernels, it begins again from the delivery whose cause was lost, and names no request.

## Test

`traces::a_trace_has_the_first_run_of_a_call_that_lost_batches_had_sent` and `what_lost_batches_sent_is_not_put_down_to_the_request_that_has_their_numbers`. Both were seen to fail without the fix, the second with "there is no delivery".

## Cost

Format: an incident's first run has a new field. A trace that is cut short by its limit cannot make that check.

## Independent check

The change was read, and its tests were run. The search for the first cause ends, since each round drops a cause. Nothing was found.
