# The copy of a move that was given up displaced the node

**Fixed.** Found by an independent check of [an earlier fix](old-machine-displaces-moved-node.md).

## How it showed

Copies were tried at new addresses while the cluster was stopped, and the cluster then went on with the originals. When the copies came back they displaced those, and 20 of 20 confirmed calls were gone.

## Cause

A move outranked every later start of its original, even if no member had heard of it.

## Fix

The first fix had a member ignore a copy if it knew of a later start elsewhere. That [missed news which others pass on](witness-of-abandoned-move-displaces-nodes.md).
Now such a copy [never counts as a move](../taking-a-place.md), and is refused once the original has started again.

## Test

`a_move_that_was_given_up_displaces_nobody`.

## Cost

A move waits for half of the other nodes.
