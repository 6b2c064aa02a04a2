# Old disks from before an upgrade asked nobody

**Fixed.** Found by an independent check of [an earlier fix](k126-old-majority-goes-on.md).

## How it showed

Disks that were copied before an upgrade went on without 40 of 50 confirmed calls, though another kernel knew of them.

## Cause

Their old map said that the other nodes ran a build that does not know the question, so those were not asked.

## Fix

Such a node is first asked for its map, and counts as silent until it can answer.

## Test

`disks_from_before_the_upgrade_ask_the_upgraded_nodes_what_is_lost`, with the program of `96095e44`.

## Cost

A node that still runs that build gives no proof.
