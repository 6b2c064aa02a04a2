# A move that succeeded at its second attempt was not recorded, and both sites served

**Fixed in part.** An independent check of [the store as a witness](../the-store-as-witness.md) found it. It was a regression of [another fix](stale-copies-bar-live-folders.md).

The new machines first booted with stale copies and stayed shut, but wrote their address into `nodes/N`. The true move to that address then recorded nothing, so the folders that it left behind started and confirmed calls.

A start that turns out shut before it has served now puts back the record that it replaced. So the second attempt is recorded like a first.

**What is left.** A move is still not recorded if the stale copies are stopped in the moment between their record and their finding that they are shut, or if one of their kernels serves.
Nor is it if the nodes move while the store is down, and restart before it is back. Keep the old machines off in those cases.

The test is `a_move_is_recorded_after_an_attempt_that_stayed_shut`. Without the fix, the folder that was left behind is undisputed. The record is twice as long.
