# A node halted again after `--give-up-results-of` or a repair

**Fixed.** This is K69, which a review found by reading.

## How it showed

A node that had nothing to give up took the lost build's hash from a peer, and halted. And a replica that said `serving` after a repair came back halted from a crash.

## Cause

The option took effect only where it changed the disk. A repair was reported before the log had saved it.

## Fix

A process that is given the option takes no released hash from its peers, and no vote of that build, whatever its disk held. A repaired replica says `serving` only once the repair is saved.

## Test

`a_node_that_has_nothing_to_give_up_does_not_take_those_results_from_its_peers` and `a_repaired_replica_that_says_that_it_serves_does_not_come_back_halted`.

## Cost

The option must not be left in a node's settings, as the manual says.
