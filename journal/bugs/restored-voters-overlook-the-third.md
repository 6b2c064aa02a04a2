# Two restored voters lost confirmed batches that the third member held

Reproduction: the test below. The [demotion of absent voters](dead-plus-restart.md) brought this bug.

## How it showed

Nodes 1 and 2 were backed up while node 3 was demoted. It was promoted again, and a call was confirmed. Both backups were then restored while node 3 stood still for two seconds, and the two replaced that call's batch.
Two bad disks of three are more than the promise covers. But before there were demotions, they had waited for node 3 and lost nothing.

## Cause

Both copies said that node 3 need not be heard, so it got only the two heartbeats that any straggler gets. A busy machine takes longer than that to connect.

## Fix

While too few voters have joined to speak for the others' disks, a demoted member gets 30 heartbeats (`rejoin/verdict.rs`). That is as long as made it count as away.

## What no fix can reach

A member that is silent for longer is still overlooked. The two voters then see just what they see after restarting together beside a dead node, and from that they must go on.

## Test

The story `demoted_and_restored`. Without the fix the judge found a committed batch replaced. The model takes the wait to be over at once, so its results do not rest on it.

## Cost

If the voters restart together while the demoted member is down, they serve three seconds later. So do three of five. One of three that restarts beside the other voter waits no longer than before.
