# An actor with a long history of assets cannot be read while it recovers

Reproduction: `kernel/wide_shops::an_actor_whose_branches_have_handed_over_many_assets_can_be_read_during_a_recovery`

Found by an independent check of [balance-out-of-fuel](balance-out-of-fuel.md).

## How it showed

In two splits, one branch took in 1,200 assets with names of 1,000 bytes, which the home then spent. The shop owned nothing. While it was paused after a forced recovery, its view failed: a result had over 1 MiB.

## Cause

Until an actor has recovered, a read adds up all changes that were ever made at each part. [A branch's bound](balance-out-of-fuel.md) covers only what it owns in one split.

## Fix

The bound now covers what a branch has moved in earlier splits too (`count_names` in `escrow/branch.rs` and `branch.ts`). It leaves changes to further assets to the home, whose own rows
need no message. So a recount always fits a read, and [the kernel adds it up](typescript-cannot-read-rusts-split.md).

To read the parts in pages was considered. The fences would have had to stand for as long as the history is, so a long one would still have failed.
To forget old merges is not safe, since nothing bounds how far back a disk may be.

## Test

That test, which was expected to fail until now. It runs in both languages, and also demands that the branch's result fits.

## Cost

An actor that keeps changing new assets uses up its branches' room for good. Changes to further assets then go to the home, as if the actor were whole.
Each branch has room for about 50,000 short names with up to 14 kernels, and for 2,000 with 256. A `destroy` frees it.

A change that gives a branch an asset, or leaves it without one, takes up to four more asks. The count has moved from the status's `owned_bytes` to the new map `escrow_names`.

## Independent check

By reading, the count of names covers every asset that a branch owns or has moved, in both languages alike. A branch whose room is used up writes nothing and asks the home, also to end a hold.
The home decides that as any other change, so nothing waits for the room and nothing is refused for it. `a_branch_owns_no_more_assets_than_a_read_can_carry` goes past the bound with changes and with holds.
