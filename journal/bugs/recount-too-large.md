# An actor with a long history of assets cannot be read while it recovers

Reproduction: `kernel/wide_shops::an_actor_whose_branches_have_handed_over_many_assets_can_be_read_during_a_recovery`

## How it showed

In two splits, one branch took in 1,200 assets with names of 1,000 bytes, which the home then spent. The shop owned nothing. While it was paused after a forced recovery, its view failed: a result had over 1 MiB.

## Cause

Until an actor has recovered, a read adds up all changes that were ever made at each part. [A branch's bound](balance-out-of-fuel.md) covers only what it owns in one split.

## Still open

A fix must read the parts in pages, all as they were at one moment. It was not tried for want of time. The test is expected to fail. No read is wrong, and the failure ends with the recovery.
