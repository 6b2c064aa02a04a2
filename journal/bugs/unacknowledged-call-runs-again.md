# After a vouch, a call took effect a second time

Reproduction: none with real nodes. The tests below show it.

Who found it is not recorded.

## How it showed

Lost batches had carried out a buyer's call and passed it on to the seller, but their ack never reached the contract. After the vouch the call was delivered
again, and the seller was paid twice.

## Cause

The reopened kernel cannot tell such a call from one that was sent during the outage, so it must run both. The seller's kernel had forgotten the first run.

## Fix

The seller's kernel now [lists the first run](lost-trade-has-no-incident.md). A message that is sent again has the same lineage, so it finds that incident. It is answered with the first run's
result and is not run, and the incident is closed (`kernel/src/recovery/lost_work.rs`). The buyer's leg is made anew, so the trade is whole.

Where the first answer cannot be trusted, the second run stalls: the first is still under way, its task has made a later call that may have undone it, or the arguments differ.
A change of a split actor may come once as the app's call and once as the escrow's, so there the request and the actor are compared, and it stalls too.

A first run may be too old to have been kept. So before a peer can forget anything, a kernel tells it how far it has taken in all its streams. The peer's tally gives that back, and messages
up to there stall when they come again. All of them had reached a lost batch.

An earlier attempt listed every unacknowledged message at the reopened kernel, and ran it. The money stayed wrong, and most of what it listed had only been waiting. That is removed.

## Test

`kernel/lost_books::a_call_that_lost_batches_had_passed_on_takes_effect_once`, which was expected to fail until now. It also demands that no incident is left, and so replaces
`a_call_that_lost_batches_had_passed_on_is_right_or_listed`. `lost_work` has one-way messages, first runs that wait, go on, were undone or are forgotten, and random trades of split firms.
All were seen to fail with the fix taken out.

## Cost

While such an incident is open, each message that starts a method on its kernel costs a search. An incident has a new field, and a tally has two.
Streams have the new frame `Taken`, with a number for each kernel. One goes with every 1 MiB of a stream, divided by the number of kernels. With hundreds of kernels that is up to a fifth more bytes.

## Independent check

Two ways were found to have a call run twice all the same, and both are fixed: [a second kernel loses the news of the loss](news-of-a-loss-is-lost.md), and
[that news pushes out the first run](news-of-a-loss-pushes-out-first-run.md). By reading, a second run that differs from the first, or whose first run was forwarded, leaves an incident.
