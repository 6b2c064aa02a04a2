# A vouch started a kernel from nothing, beside a replica that had every batch

Reproduction: `vouch-founds-empty-kernel`

Found by the review of `72f2b53`.

## How it showed

Two voters lost their disks while the third was to move to another node. The three wanted nodes were all blank, and began the kernel again
before the survivor's answer arrived.

## Cause

A blank replica that was vouched for took the wanted nodes for the voters at once, and waited only for them.

## Fix

The placement now also names the nodes that join and leave. After a vouch a replica asks all of them and waits for their answers. Any that holds a log or a
checkpoint is a source, whether or not the furthest log names it. The wanted nodes are taken for the voters only when the decision is made, and
only if no log names any. [vouch-splits-brain](vouch-splits-brain.md) has the other conditions.

## Test

The simulator's story `vouched_while_leaving`, which was seen to fail without the fix. Seeds now wipe majorities during and after moves.

## Cost

A vouch takes 20 heartbeats longer while a node that is leaving is down.

## Independent check

The fix was read, and the reproduction was run again on a very busy machine, after the later changes to vouching. It is gone.
A survivor that stalled was [still overlooked](vouch-overlooks-slow-survivor.md).
