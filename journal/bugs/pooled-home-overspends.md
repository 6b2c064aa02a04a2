# After a vouch, a home in a pool spent what its branches had spent

Reproduction: `pooled-home-overspends`, which was a kernel test and has no script

Found by an independent check of [vouch-repeats-a-merge](vouch-repeats-a-merge.md).

## How it showed

Six booths of one vat had split and sold 20 of their 100 items at a branch. Their kernel lost the splits, and some then sold 90 more.

## Cause

The kernel's notices of the loss shared the lane of the vat's timers, and lanes take turns. So a call could run between one booth's notice and the next.

## Fix

The notices have a lane of their own, which goes before all others of its vat until it is empty (`Sender::Kernel`, `kernel/src/queue/rotation.rs`). That also puts them ahead of the vat's
timers, and holds for branches as well. The SDKs have no part in it.

## Test

`kernel/lost_splits::a_home_in_a_pool_hears_of_its_lost_split_before_it_spends`, which was expected to fail until now.

## Cost

After a vouch, a pool runs nothing else until each of its actors that has split has had one crank. A lane can have a new kind of sender, so checkpoints changed.

## Independent check

The order of the lanes was read, and no fault was found. No new case was run.
