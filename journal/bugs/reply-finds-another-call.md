# After a vouch, a task took the reply to a lost task's call for its own

Reproduction: none with real nodes. The tests below show it. An independent check of [uncommitted-ack-hides-a-fork](uncommitted-ack-hides-a-fork.md) found it.

## How it showed

The surviving log ended in batches that were never committed. A task of those had made a call that was going to fail. It got the reply to a call of the lost batches instead, went on as if its own had succeeded,
and added 100. In the same way an operator's repair could be given the outcome of a repair that was lost.

## Cause

A reply names its call by the task's number and the call's. A reopening [skips the numbers](task-numbers-reused-after-vouch.md) that lost batches gave out, but only for new tasks. A deposed leader and its successor
count on from the same point, so each has a task of the same number, and repairs are counted within their incident.

The successor's reply can come after the vouch. It can also reach the deposed leader before, by way of a third kernel, so that no ack gives it away.

## Fix

Every call that another kernel may answer has a stamp, which is four bytes of the random seed of the batch that made it (`kernel/src/queue/message.rs`). The reply brings the stamp back, and counts only for a call with the same.
Any other is treated as a reply to a task that is gone. That covers calls, undo calls, receipts and repairs. Two pasts have the same stamp once in four billion times.

To skip numbers at each change of leader was considered. It would miss a task from before the two pasts part, which can make different calls under the same number in each.

## Test

`kernel/lost_replies` has one for a late reply, one for a forwarded reply, and one for a repair. All three were seen to fail without the fix.

## Cost

Each call, reply, open call and repair has four more bytes. So stored messages, tasks and incidents have changed, and with them packets, batches' hashes, and the peer message that lists incidents.

## Independent check

No right reply was found that is dropped for good. Every place that makes, reopens or matches a call was read: receipts, undos, repairs, forwards, calls to the outside, a crank that is put off or held back, the roll call and what-if.
A handle is always copied whole, and the seed is part of the logged batch.

A call that is made again after a vouch has a new stamp, so the reply to its first run no longer counts, but the second message is always answered. `lost_replies::a_call_that_is_made_again_is_answered` now tests that with a receipt, a forward and undos.
Fourteen cases of it were run with and without stamps. All ended, and differed in one: a task that failed had its undos withheld, where it had sent them on the first run's receipt. It was listed as stalled either way.
The three tests above failed without stamps. With them, 200 seeds with sagas passed.
