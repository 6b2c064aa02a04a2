# One dead kernel stops all feeds, closes and deploys

**Open.** An independent check of feeds and closes found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/feeds/k63-dead-kernel-stops-all.py) is expected to fail.

K63. One kernel is down. Two firms on the other kernel go on trading, but hear nothing of it: a feed that is followed stays silent or
ends with 503, and a new one gets 503. So do closes, deploys and a split firm's balance.

Promise: the brief asks only that messages *to* an unreachable kernel wait (B11). D137 for feeds.
Takes: one kernel without a majority, on which none of the actors lives.
Cause: crates/index/src/merge.rs, `advance`, gives out an event only when every kernel has passed its time.
Control: the same steps with all kernels up.

## What was considered

A feed now ends with 503 in this case, and no longer looks quiet. It cannot go on while all readers see one order: any kernel may address an event to any feed, and the dead one may
have confirmed an earlier event that no living index has. A cursor with a place for each kernel would go on, but gives up that order (D137). A close, a deploy and a split firm's total each need every kernel.
