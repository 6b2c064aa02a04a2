# While one kernel is dead, all feeds wait

**No bug.** An independent check of feeds and closes found it (K63). What did not need the dead kernel now goes on. Feeds need it, as long as they keep their promises, so that is now a stated assumption.

## Refusals that outlived their kernel

A kernel that has too many of one method's messages or dead letters has all kernels refuse that method. If it then died, that stood until it was back, even for calls that would never have reached it.

Under rules 3, a kernel that refuses a call on a peer's word also pings that peer. If that goes unanswered for five seconds, the word lapses until the peer answers again. Calls that do need the dead kernel are still bounded by the queues in which their messages wait.
The test is `a_kernel_has_calls_refused_elsewhere_only_while_it_answers`. Without the fix, its call was still refused a minute after the cut. It costs one frame for each round trip while calls are being refused.

`dead_kernels.rs` shows on real nodes that calls, reads, look-ups, cancels, pauses and a kernel's own events go on, even at a node that has restarted since.

## What needs the dead kernel

Each of these gets 503, and no answer is wrong.

| What stops | Why |
|---|---|
| A close | It must show that kernel's accounts, and that no trade is open there |
| A split firm's total | A part of it is in the branch there |
| A split or a merge | It gives that branch its share, or takes it back |
| A deploy | That kernel's state and tasks must be checked against the new code, or it could come back unable to run what the others send it |
| A feed | Any kernel may address an event to any feed |

## Why a feed cannot go on

Take two runs that differ only in whether the dead kernel confirmed one more event for this feed, which a reader at one of its nodes got. The living nodes see the same in both.
If they give out a later event, then in one run two readers have different orders, or one has a gap, against D137. If they end a `follow=false` with `: end`, then in one run it lacks a confirmed event, against N118.

The only way out is that no event counts until its recipient's kernel has it. N118 would then hold back every call's answer for that hop, and a call would fail to end because a recipient's kernel is dead.
It would also void every stored cursor, and send a third of all trades to the largest firm's home, [which splitting exists to prevent](../feeds-and-look-ups.md#where-the-outcomes-come-from). It was not built.

Even then, the feeds of the dead kernel's own actors would stop. `a_feed_does_not_claim_to_be_whole_beside_a_dead_kernel` requires the 503.
