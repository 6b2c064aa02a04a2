# A transfer that is short of one asset takes no place in its line and outlives its deadline, while a branch holds rights to another asset

**Fixed.** An independent check of [the fix for two assets](younger-takes-second-asset.md) found it.

A transfer that is short of one asset takes no place in its line and outlives its deadline, while a branch holds rights to another asset.

A younger transfer gets the bonds that the older one lacked. The older one is not refused at its deadline, and is made after it.

Promise: docs/guide/transfers.md, the rules for waiting, 1, 2 and 4: "If it is short at the deadline, it is refused as `Short`".
Takes: a split payer, a transfer of two of its assets, and a branch that is paused. The control's branch runs.
Cause: `attempt_or_reserve` in crates/kernel/src/escrow/side.rs returns `Wait` for the second asset, and so drops its finding that the first is short.

**Fix.** A side that is short joins that line and says so at once. The answer to a recall ends the same sleep. The side then takes the places that it turns out to need, and sleeps on.

**Test.** `a_change_that_is_short_keeps_its_place_and_its_deadline_while_a_branch_is_away`.
