# A smaller group kept a dead replica and dropped a live one

Reproduction: `shrink-keeps-dead-node`

Found by the review of `72f2b53`.

## How it showed

`crank replicas 1` came just after the steward's node had died. Some kernels dropped a live replica and kept the dead one. Those moves could never end, no order
changed them, and they used up the ration of moves.

## Cause

The steward ranked replicas by whether their nodes had been up for three seconds. To a new steward none has, so the dead ranked with the living. And while
a group was moving, only its newcomers could be replaced. So a replica that died just after it was chosen to stay had the same effect.

## Fix

A group that shrinks drops a replica that is down first, and then one that does not serve, by the latest survey. A move that is
[overdue](one-full-disk-stops-healing.md) no longer keeps its group from being healed.

## Test

Among the control plane's scenarios, `a_new_steward_that_shrinks_a_group_drops_the_dead_replica_first` and `a_group_whose_kept_replica_dies_while_it_shrinks_is_healed`.
Both fail without the fix.

## Cost

None.

## Independent check

The reproduction no longer shows it (run). The ranking was read, and nothing was found.
