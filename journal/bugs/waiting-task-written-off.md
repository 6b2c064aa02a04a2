# A vouch stalled a trade that had only been waiting

**Fixed in part.** What is [still open](#still-open) is K31. It has no reproduction with real nodes, but the tests below show it.

Found by an independent check of [undo-overtakes-slow-message](undo-overtakes-slow-message.md).

## How it showed

A buyer waited for a paused seller. The buyer's kernel lost a batch that had nothing to do with it, and the trade was written off. The seller made its leg when it was resumed.

## Cause

Once any peer had seen a lost batch, everything in flight was given up, since lost batches might have gone on with it. Nobody asked which requests the peer had seen.

## Fix

The first two fixes spared tasks that only waited for actors. That left tasks that waited for the outside, overdue sleeps, timeouts and timers, races, and every queued message.

The write-off now goes by request. Each tally names the requests for which lost batches sent that peer something, and the calls that it may have answered to them (`kernel/src/recovery/evidence.rs`).
The reopened kernel follows its queued messages, overdue alarms, open calls to the outside and those answers up through the waiting tasks. That is all that lost batches can have moved
(`kernel/src/recovery/doubt.rs`). It replaces the marks that the roll call took off, so nothing depends on when that ends or on where a callee is.

- A request of which a peer has a trace is written off as before (`kernel/src/recovery/write_off.rs`). Its tasks that only wait for actors are still spared, and what they send again is [not done twice](unacknowledged-call-runs-again.md).
- Any other goes on. All that lost batches did with it on any kernel is gone with them.
- It is also listed, once, if it may have been moved and then calls the outside, or goes on by an event that lost batches may have seen otherwise. That holds [without a gap too](answered-without-a-gap.md).

**What a peer has forgotten is looked for in its history** (`kernel/src/recovery/search.rs`). A peer keeps only its last messages, so after a larger loss everything that was ready to run was still written off. No bounded state can
name the requests of any number of lost batches, but the peer's history has every packet that it took in. Once all tallies have come, the reopened kernel names the requests that it would have to give up. The peer's leader
has its archive read backwards until it has seen every frame in question (`storage/src/archive/searching.rs`), and answers with those requests that they were for. The answer is logged, so replicas agree.
A search that misses a single frame clears no request.

For a loss at both ends, a tally now names what the frames were for that the reopened kernel has lost. So its history has that in their place, should their sender later lose them too.

Two other designs were weighed, and not built. To keep evidence until the sender's batches are safe needs a point at which they are, and any old disk may be the one that survives. To tell each peer what is still untouched
costs the ordinary path as much as the sender has waiting.

## Test

`kernel/lost_books::a_trade_that_only_waited_while_its_kernel_lost_batches_settles`, and `lost_work::a_task_whose_reply_only_lost_batches_had_goes_on_once`. Both were seen to fail with the fix taken out.

`the_home_grants_nothing_to_a_task_that_was_written_off` relied on this bug to be rid of its task. It now loses the batch that began the task, and demands the same of the home. It also demands that
a task that outlives the loss gets its hold.

`kernel/lost_tasks` has joins, timeouts, late replies, receipts and undos. Five of its tests failed before those were spared. Two more demand that no task times out while lost batches may have had its reply.

`kernel/lost_nothing` has sleeps, timers, queued messages, timeouts with a callee on the same kernel or without an end of the roll call, calls to the outside, and a second loss. Seven of its tests were seen to fail without the fix.
The overdue timeout's test in `lost_tasks` was expected to fail, and now passes unchanged. [Two tests were changed](../replaced-tests.md#the-write-off-by-request).

`lost_nothing::a_queued_message_outlives_a_loss_that_had_sent_more_than_is_kept` was expected to fail, and passes with the search. `kernel/lost_searches` has a touched and an untouched request side by side, with lost packets,
a second loss at each point of the reopening, and losses at both ends. The simulator's `stories/searches.rs` has the nodes and archives read a log, many segments, and a history that is gone.
Seeds seldom send more than a peer keeps, so 200 with `majority-wipe` were also run in a build that keeps only 4 KiB. A few of them searched, and none failed.

## What no fix can reach

**The incident of a request that may not have been touched.** Take a task that waits for the outside. In one past the lost batches never touched it. In another they logged a timeout for its call, and
the task asked the outside for a refund. They sent no peer anything for it, so every surviving byte is the same in both, and the kernel must act alike in both. The first past demands that the task ends as usual, and the
second that it is listed. So it does both. The same holds for a task that calls the outside after an overdue sleep.

**Calls to the outside that only lost batches made.** If the work then goes on by the only event that they can have had, and calls nobody, or if it began in them, nothing need be listed. Nothing is done twice, and the
record of the call is lost with its batch.

## Still open

This is K31. If the peer's history lacks a frame of the lost batches, whatever was ready to run before the last of them left is still written off and listed, though it may be untouched. There are two ways to that.

- The peer has lost the frame in an earlier vouch of its own, and the sender could not name it even then. That takes a first loss of over 6,000 frames of one stream, or over 2 MiB divided by the number of kernels, and then
  a second loss, at the sender, that reaches back before the first. It is also so if the peer loses the frames between its tally and the search.
- That part of the history is gone from every replica, or its leader cannot read it in twenty tries. A store that is away is waited for.

To go on would not be safe. The peer's lost batches may have passed the request on to a third kernel, whose incident has been closed since, and the leg would be made twice. `lost_searches` has that past, and demands that it is not.
The first case is hard and not impossible, since the third kernel's history has that message. Every kernel's history would have to be searched for the frames of every other's losses, which was not built.
A test in `lost_searches` shows it, and is expected to fail.

## Cost

Each open call has two marks. The record of eras has the evidence, and the requests in doubt for as long as they have work. A reopened kernel's question has its stream positions, and a tally has up to some hundreds of KiB
more. The frame `Taken` has a time. A stream's position no longer has a checksum, and the marks of the recent messages have two more fields. A call to the outside costs one search in a map that is usually empty.

The search costs the ordinary path nothing. A tally has up to about 90 KiB more, two packets are new (a tally with the flag `resend` asks for a search or answers one), and the record of eras has the search under way.
A reopening after a large loss waits while the peer reads its history back to the loss, at about 64 MiB a second at most, and once for every 18,000 suspects. The peer's checkpoints wait for each read.

A vouch that lost nothing can now list requests that were calling the outside. A task whose reply is gone is listed only when the roll call has ended, so the count that a vouch prints leaves it out.

## Independent check

The first two fixes were read, and the siblings above were reproduced: queued messages, overdue timers, and the unlisted task where no peer had seen a lost batch.

A further check of the write-off by request reproduced [requests that ran again unlisted](answered-request-runs-again.md). That removed a claim from the section above: a message that a peer delivers again can be listed, and now is.
It read the following, and found no fault: work that another request's lost effects bear on, a second reopening before or after the tallies, the time by which forgotten frames had left, and a restore, which makes no reopening and cuts
all kernels consistently. It ran none of those but the tests that were there.

The search of the history was built after these checks, and has had one of its own. That found two bugs nearby, which are fixed: [replicas that listed incidents in different orders](listing-order-splits-replicas.md),
and [a reopening that waited behind a cut link](reopening-waits-behind-a-cut-link.md). It found no wrong finding, and did not try to fix what is still open.

- The tests fail if every search is taken to have failed, or to have found nothing, if a failed one is believed, if only one question is asked, or if the frames that a tally names are ignored.
- It added tests of more suspects than one question holds, of a new leader at either end, of a cut link, and of a power loss on all nodes during the search, with and without a second vouch.
- It made four runs with five real nodes and 30,035 orphaned messages, before those two fixes. With the peer's history pruned to the shared store, only the five touched requests were written off. So it was with 10,000 untouched ones
  waiting, when either kernel's leader was killed just after the reopening. With the store away the untouched ones were written off too, within two seconds, which is the second case that is still open.

A UUIDv7 key that was made during the outage is refused as `key_expired` if a peer holds messages of lost batches. That is what `docs/operations/recovery.md` says, and nothing that survives says when the lost batches ended. The refusal's words
said "before its kernel lost batches", and now say "before its kernel was reopened".
