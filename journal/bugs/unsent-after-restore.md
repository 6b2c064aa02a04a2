# After a restore, a call that had been carried out was called `unsent`

Reproduction: `unsent-after-restore`

Found by an independent tester of the operator's tools.

## How it showed

A request slept at the cut, and then paid a server outside. The restored cluster made the call again, got no connection, and told the actor `unsent`.
A handler that fails on that sends no undo and is `failed`, while the payment stands.

## Cause

Only calls that were open at the cut counted as perhaps sent. But the old cluster may have gone on with any work from before the cut, and may have
taken any request whose UUIDv7 is older than the restore. Batches that a vouch gives up are the same.

## Fix

A request's origin, which follows it through calls, timers and kernels, carries the mark of the last restore if the request is younger than that.
A call with another mark, or of a request that a reopening has put in doubt, is treated like one that was open at a change of leader.

To treat every call of a restored cluster so would be simpler, but would end `unsent` for good. A list of the waiting tasks would miss what they start on other kernels.

## Test

`a_call_may_be_a_repeat_if_its_request_is_older_than_the_last_restore` and `a_call_may_be_a_repeat_if_lost_batches_may_have_gone_on_with_its_request`
in the kernel, and `a_call_that_the_lost_cluster_has_made_is_not_unsent_after_a_restore` with real processes.
The reproduction showed the bug before the fix, and no longer does. No test here was run without the fix.

## Cost

Format 5 and protocol 6 change: origins, calls and the record of eras have new fields. An origin takes one byte more, and up to five in a restored cluster.
A call of older work counts as an effect even if it is turned down, so its undo is sent or its task stalls. For a timer that sets itself again, that lasts until a new request starts it anew.
