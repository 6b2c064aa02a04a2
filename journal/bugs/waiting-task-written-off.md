# A vouch stalled a trade that had only been waiting

Reproduction: none with real nodes. The test below shows it.

## How it showed

A buyer waited for a paused seller. The buyer's kernel lost a batch that had nothing to do with it, and the trade was written off. The seller made its leg when it was resumed.

## Cause

Every task that waited for a reply was given up, since lost batches might have had that reply and gone on.

## Fix

A task that waits for one reply from an actor, with no timeout, is spared (`kernel/src/write_off.rs`). If lost batches had acknowledged the reply, the roll call finds it gone, and the task is
given up then, without running. Otherwise the reply comes, and whatever lost batches had done with it is [not done twice](unacknowledged-call-runs-again.md).

So is a task with several open calls, with timeouts or sleeps that are not yet due, or that has failed and waits for its calls, receipts or undos. Each call that lost batches may have seen end
is marked. While one is, the task is given up if it would go on by a timeout, by a sleep, or by one of several replies whose order matters. A mark is taken off when the roll call finds that call
unanswered at a peer, which proves that no lost batch had its reply. That does not hold if a peer has lost batches too, so the marks then stay.

## Test

`kernel/lost_books::a_trade_that_only_waited_while_its_kernel_lost_batches_settles`, and `lost_work::a_task_whose_reply_only_lost_batches_had_goes_on_once`. Both were seen to fail with the fix taken out.

`the_home_grants_nothing_to_a_task_that_was_written_off` relied on this bug to be rid of its task. It now loses the batch that began the task, and demands the same of the home. It also demands that
a task that outlives the loss gets its hold.

`kernel/lost_tasks` has joins, timeouts, late replies, receipts and undos. Five of its tests failed before those were spared. Two more demand that no task times out while lost batches may have had its reply.

## Still open

A task is written off and listed if it waits for the outside, or if its sleep or timeout fell due before the reopening. Two tests in `lost_tasks` show that, and are expected to fail.
A marked call whose callee is on the reopened kernel stays marked until it is answered. In TypeScript, the order of the replies to `Promise.all` is always taken to matter.

No safe fix was found. The tallies could name the requests that peers have heard of from lost batches, and all others could be spared. That was worked out and not built. Lost batches may have had another
answer from outside, or have rung the timeout, and then have called the outside again. No kernel has a trace of that, so the surviving state is the same as if they had never touched the task.
To go on could then refund what was shipped, with no incident.

## Cost

Each open call has one more field, and so has the record of eras. A task whose reply is gone is listed only when the roll call has ended, so the count that a vouch prints leaves it out.
