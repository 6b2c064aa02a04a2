# One dead kernel stops all feeds, closes and deploys

**Open.** An independent check of feeds and closes found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/feeds/k63-dead-kernel-stops-all.py) is expected to fail.

K63. One kernel is down. Two firms on the other kernel go on trading, but hear nothing of it: a feed that is followed stays silent or
ends with 503, and a new one gets 503. So do closes, deploys and a split firm's balance.

Promise: the brief asks only that messages *to* an unreachable kernel wait (B11). D137 for feeds.
Takes: one kernel without a majority, on which none of the actors lives.
Cause: crates/index/src/merge.rs, `advance`, gives out an event only when every kernel has passed its time.
Control: the same steps with all kernels up.

## Why each needs the dead kernel

A feed now ends with 503 in this case, and a client's loop [fails after its timeout](event-loops-ignore-their-timeout.md). No answer is wrong.

| What stops | Why |
|---|---|
| Feeds | Any kernel may address an event to any feed. Take two runs that differ only in whether the dead kernel confirmed one more event, which a reader at a dead node got. The living nodes see the same in both. If they go on, then in one run two readers have different orders, or one has a gap, against D137 |
| A close | It must show that kernel's accounts, and that no trade is open there |
| A split firm's total | A part of it is in the branch there |
| A split or a merge | It gives that branch its share, or takes it back |
| A deploy | That kernel's state and tasks must be checked against the new code, or it could come back unable to run what the others send it |
| Calls that it had asked to be refused | Their earlier messages fill its memory, and only it can say that they have gone |

Feeds could go on if each event were first sent to its recipient's kernel, and ordered by that log. That changes every cursor and the format, and costs each trade two more messages. It was not built.
[A kernel's own events](../../docs/guide/feeds.md#a-kernels-events), calls, reads and look-ups need only their own kernels.
