# A vouch stalled a trade that had only been waiting

Reproduction: none with real nodes. The test below shows it.

## How it showed

A buyer waited for a paused seller. The buyer's kernel lost a batch that had nothing to do with it, and the trade was written off. The seller made its leg when it was resumed.

## Cause

Once any peer had seen a lost batch, everything in flight was given up, since lost batches might have gone on with it. Nobody asked which requests the peer had seen.

## Fix

The first two fixes spared tasks that only waited for actors. That left tasks that waited for the outside, overdue sleeps, timeouts and timers, races, and every queued message.

The write-off now goes by request. Each tally names the requests for which lost batches sent that peer something, and the calls that it may have answered to them (`kernel/src/evidence.rs`).
The reopened kernel follows its queued messages, overdue alarms, open calls to the outside and those answers up through the waiting tasks. That is all that lost batches can have moved
(`kernel/src/doubt.rs`). It replaces the marks that the roll call took off, so nothing depends on when that ends or on where a callee is.

- A request of which a peer has a trace is written off as before (`kernel/src/write_off.rs`). Its tasks that only wait for actors are still spared, and what they send again is [not done twice](unacknowledged-call-runs-again.md).
- Any other goes on. All that lost batches did with it on any kernel is gone with them.
- It is also listed, once, if it may have been moved and then calls the outside, or goes on by an event that lost batches may have seen otherwise. That holds [without a gap too](answered-without-a-gap.md).

## Test

`kernel/lost_books::a_trade_that_only_waited_while_its_kernel_lost_batches_settles`, and `lost_work::a_task_whose_reply_only_lost_batches_had_goes_on_once`. Both were seen to fail with the fix taken out.

`the_home_grants_nothing_to_a_task_that_was_written_off` relied on this bug to be rid of its task. It now loses the batch that began the task, and demands the same of the home. It also demands that
a task that outlives the loss gets its hold.

`kernel/lost_tasks` has joins, timeouts, late replies, receipts and undos. Five of its tests failed before those were spared. Two more demand that no task times out while lost batches may have had its reply.

`kernel/lost_nothing` has sleeps, timers, queued messages, timeouts with a callee on the same kernel or without an end of the roll call, calls to the outside, and a second loss. Seven of its tests were seen to fail without the fix.
The overdue timeout's test in `lost_tasks` was expected to fail, and now passes unchanged. [Two tests were changed](../replaced-tests.md#the-write-off-by-request).

## What no fix can reach

**The incident of a request that may not have been touched.** Take a task that waits for the outside. In one past the lost batches never touched it. In another they logged a timeout for its call, and
the task asked the outside for a refund. They sent no peer anything for it, so every surviving byte is the same in both, and the kernel must act alike in both. The first past demands that the task ends as usual, and the
second that it is listed. So it does both. The same holds for a task that calls the outside after an overdue sleep.

**Calls to the outside that only lost batches made.** If the work then goes on by the only event that they can have had, and calls nobody, or if it began in them, nothing need be listed. Nothing is done twice, and the
record of the call is lost with its batch.

## Still open

If a peer has forgotten messages from the lost batches, or has lost them itself, no kernel's state names their requests. Whatever was ready to run before the last of them left is then written off
and listed, though it may be untouched. That takes lost batches which sent one peer over 2 MiB, divided by the number of kernels, or messages of over 6,000 requests, or a loss at both ends. To go on could make a leg twice. The peer's history
has the forgotten messages, but a node would have to read them and feed them back in, which was not built. A test in `lost_nothing` shows it, and is expected to fail.

## Cost

Each open call has two marks. The record of eras has the evidence, and the requests in doubt for as long as they have work. A reopened kernel's question has its stream positions, and a tally has up to some hundreds of KiB
more. The frame `Taken` has a time. A stream's position no longer has a checksum, and the marks of the recent messages have two more fields. A call to the outside costs one search in a map that is usually empty.

A vouch that lost nothing can now list requests that were calling the outside. A task whose reply is gone is listed only when the roll call has ended, so the count that a vouch prints leaves it out.

## Independent check

The first two fixes were read, and the siblings above were reproduced: queued messages, overdue timers, and the unlisted task where no peer had seen a lost batch.

A further check of the write-off by request reproduced [requests that ran again unlisted](answered-request-runs-again.md). That removed a claim from the section above: a message that a peer delivers again can be listed, and now is.
It read the following, and found no fault: work that another request's lost effects bear on, a second reopening before or after the tallies, the time by which forgotten frames had left, and a restore, which makes no reopening and cuts
all kernels consistently. It ran none of those but the tests that were there.

What is still open stays so. A kernel's state is bounded and the lost batches' requests are not, so no exact answer can come from the state alone. But the history can give one, so this is hard and not impossible.

A UUIDv7 key that was made during the outage is refused as `key_expired` if a peer holds messages of lost batches. That is what `docs/recovery.md` says, and nothing that survives says when the lost batches ended. The refusal's words
said "before its kernel lost batches", and now say "before its kernel was reopened".
