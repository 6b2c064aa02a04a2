# The copy of a move that was given up displaced the node

**Fixed in part.** Found by an independent check of [an earlier fix](old-machine-displaces-moved-node.md).

## How it showed

Copies were tried at new addresses while the cluster was stopped, and the cluster then went on with the originals. When the copies came back they displaced those, and 20 of 20 confirmed calls were gone.

## Cause

A move outranked every later start of its original, even if no member had heard of it.

## Fix

A member that has heard a later start of the node at another address takes no notice of the copy, and the copy's next start is refused.

## Test

`a_move_that_was_given_up_displaces_nobody`.

## Cost

A copy that starts while no member answers still counts as a move (K7). So does one that a member heard before the move was given up: when that member returns, the original stops.
To ignore such news would break the one order of incarnations on which safety rests.
