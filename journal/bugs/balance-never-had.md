# A read of a busy firm showed cash that it never had

Reproduction: `balance-never-had`

Found by the review of `72f2b53`.

## How it showed

One client sold a share for 100 and, once that was confirmed, bought it back, again and again. With no fault, up to 0.8% of default reads of the
firm showed the purchase without the sale. The firm had split by itself, so its clients had lost promise 4 without being told.

## Cause

Each branch was read at a moment of its own. A read could see one kernel before the sale and another after the purchase. The documents
admitted it, chaos left such reads out of its search for an order, and the simulator judged each kernel's batch apart.

## Fix

A leader that answers for a branch raises a fence behind that batch: later batches run, but nothing that follows from them leaves. The home is then read
linearizably, and each fence is lifted by a linearizable read that proves that it stood. A lease that ends or a leader that changes costs another pass.
[node.md](../../docs/internals/node.md#combined-reads) has the details. It is all in the node, so it holds for actors in either language.

Three other ways were thought through, and not built. Reading twice never ends for a busy firm. A leader that puts off its next batch stops its whole
kernel, and readers of several firms would either starve it or break each other's holds. A logged hold makes reads write, and fail on a full disk.

Passes from different doors would refuse each other, so the door beside the home's leader makes them all. The home no longer compares message numbers with the
branches' kernels, since its read is linearizable.

## Test

In the simulator, `stories::splits::*` force the bad order, also with a leader that dies behind its fence, and have five readers and a trader never pause.
Its judge now checks that the batches of each combined read are of one moment, and that reads agree on their order. Chaos gives Porcupine every default read.
`fences::tests::*` and `combined::tests::*` test the parts. With the fences made to hold nothing back, the first two stories and the seeds fail.

`tidewater load` needed no change. It holds every read to the same range, split or not, and searches for no order.

## Cost

Two alternating runs each of `tidewater load --skew clearing --reads skewed --rate 6000`, with 3 nodes and 8 kernels on one crowded machine, so the numbers are rough.
The p99 of reads went from 54 and 60 ms to 124 and 211 ms, and that of settlements from 71 and 78 ms to 71 and 150 ms. The medians, and the rate at saturation, were within the noise.

- A combined read takes three steps instead of two, and may wait for the actor's next round.
- While an actor is read, every other kernel's answers and packets wait for its fence: a third of the time at most for one actor, and each time for no longer than the
  lease. That is 50 ms with the default timeouts, and up to 1.6 s after passes that were that slow.
- A page of events is always read at the leader, since an event can tell of a change that a fence hides.
- The peer protocol changed: `Freshness` has three more variants, `Query::Combine` and `Answer::Branch` have one field fewer, and there are `Query::Ping` and `Answer::Pong`.

## Independent check

The reproduction no longer shows the bug. With the fences made to hold nothing back, the first story fails. The second passed, so it rests on the lift alone, which was not broken in turn.
Chaos gives Porcupine every default read. The simulator judges a default read by the same rule whether the firm is split or not, and checks the moment of its batches too.

Reading the fences found no wrong answer, for a change of leader, a lease that ends, followers' packets, or the steps of other actors' reads. After a vouch a home could answer without
its branches, which is fixed under [vouch-repeats-a-merge](vouch-repeats-a-merge.md).
