# A vouch stalled a trade that had only been waiting

Reproduction: none with real nodes. The test below shows it.

## How it showed

A buyer waited for a paused seller. The buyer's kernel lost a batch that had nothing to do with it, and the trade was written off. The seller made its leg when it was resumed.

## Cause

Every task that waited for a reply was given up, since lost batches might have had that reply and gone on.

## Fix

A task that waits for one reply from an actor, with no timeout, is spared (`kernel/src/write_off.rs`). If lost batches had acknowledged the reply, the roll call finds it gone, and the task is
given up then, without running. Otherwise the reply comes, and whatever lost batches had done with it is [not done twice](unacknowledged-call-runs-again.md).

A task with a timeout, with several open calls or with a call to the outside is still written off and listed. It could go on by another event than the one that lost batches had.

## Test

`kernel/lost_books::a_trade_that_only_waited_while_its_kernel_lost_batches_settles`, and `lost_work::a_task_whose_reply_only_lost_batches_had_goes_on_once`. Both were seen to fail with the fix taken out.

`the_home_grants_nothing_to_a_task_that_was_written_off` relied on this bug to be rid of its task. It now loses the batch that began the task, and demands the same of the home. It also demands that
a task that outlives the loss gets its hold.

## Cost

A task has one more field. One whose reply is gone is listed only when the roll call has ended, so the count that a vouch prints leaves it out.
