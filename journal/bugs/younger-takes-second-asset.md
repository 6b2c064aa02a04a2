# A younger transfer gets the shares that an older one lacks and waits for

**Fixed.** An independent check of the rules for money found it.

A younger transfer gets the shares that an older one lacks and waits for. The older one then expires, though all that it needed has come.

The older transfer needs 10 of each of two assets from a firm that has neither. A younger one needs 10 shares. The shares are paid in, and then the other asset.
If that other asset is named `usd`, the older one settles. If it is named `cash`, the younger one does, and the older is refused.
So who is paid depends on how the assets' names sort.

Promise: D133 and N49. docs/guide/transfers.md: "A change that lacks an asset takes a place in that asset's line", and "With deadlines, the older one gets them".
Takes: plain use. A transfer, `apply` or `hold` with a deadline, that lacks two assets of one escrow.
Cause: crates/kernel/src/crank/transfers/side.rs, `try_side`. It calls `join_line` only for the first asset that `Side::attempt` finds short.

**Fix.** Under rules 3 a change that is short takes a place for every asset that it lacks. At a split actor it first recalls the rights to the others, to know whether it lacks them.

**Test.** `a_change_keeps_a_place_for_each_asset_that_it_lacks_and_for_no_other`.
