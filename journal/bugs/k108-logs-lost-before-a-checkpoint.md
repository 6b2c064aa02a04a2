# The loss of logs before the first checkpoint was no longer tried

**Fixed.** Found by a review of the checks.

## How it showed

K108. The tests of lost disks had met that case by chance, until they were made to wait for the checkpoint that they rely on.

## Cause

It had no test of its own.

## Fix

It has two. The product needed no change.

## Test

In `cli/tests/cluster/lost_early.rs`, two or all three logs are deleted while no replica has a checkpoint. Every replica must say that it is shut. After the vouch, a confirmed command has survived exactly if one log has, and the history passes an audit. The second test fails with a planted fault that takes a group without entries for a new one.

## Cost

Two small clusters in CI.
