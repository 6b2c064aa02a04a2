# A vouch that lost only a merge doubled one firm's cash, and emptied another's

Reproduction: `vouch-repeats-a-merge`

Found by the review of `72f2b53`.

## How it showed

No trade was lost. But all that a branch had earned since its split was counted twice, or was gone.

## Cause

A merge moves a branch's amounts to the home, and a recovery added up whatever each part had. If only one end had lost the merge, both had them, or neither.

## Fix

Both ends of a merge keep count of all that was ever moved. In a recovery the home takes out what it was given, and each branch says again what it has given
(`escrow/recovery.rs`). So the actor owns what the changes in the surviving batches add up to. The counts outlive a `destroy`, since one end may lose that too.

A home that had forgotten its split also showed, and spent, what its branches had spent, until one of them reached it. The other kernels now name those branches in
their tallies, so the home hears first, and its totals are refused until it has (`kernel/src/recovery/lost_splits.rs`). A branch that hears of a loss stops using its rights.

To take whichever end has the later copy would save more changes. But it would keep one leg of a trade whose other leg was lost on the same kernel.

## Test

`kernel/lost_books::a_merge_that_one_end_has_lost_moves_nothing_twice_and_loses_nothing`, `what_a_destroyed_actor_had_earned_does_not_reach_its_successor` and
`a_home_that_has_forgotten_its_split_neither_shows_nor_spends_what_its_branches_have_spent`, all in both languages. The first and the last
fail with an earlier Rust SDK and no names in the tallies. The second guards the new counts, and passed before. The simulator compares every firm with its surviving changes.

## Cost

Each part keeps a row for every asset that a merge has moved, for good. A destroyed actor that had split keeps its status too, so `nearest` no longer calls it absent. A recovery takes a crank
for each hundred assets, several times over. No total can be read on a kernel that is waiting for its tallies.

There is the new map `escrow_moved`. The escrow's messages `report`, `rebuild` and `corrected` replace `correct`, and a tally has two more members.

## Independent check

A tally named 2,000 actors at most, and the homes of any others showed totals that left out their branches. Now the reopened kernel asks for the next 2,000 until it has
them all, so the question for a tally may carry an actor's name. `lost_books::no_home_that_has_forgotten_its_split_shows_a_wrong_total_however_many_there_are` fails without that.

A home in a pool could still spend first: see [pooled-home-overspends](pooled-home-overspends.md).
