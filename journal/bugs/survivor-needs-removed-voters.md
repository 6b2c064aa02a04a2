# No vouch reopened a kernel whose surviving log named voters that had been removed

Reproduction: the test below. It is what [survivor-missed-a-move](survivor-missed-a-move.md) had left open.

Who found it is not recorded.

## How it showed

Node 3 was away while nodes 1 and 2 were replaced by 4 and 5, and removed from the cluster. Then 4 and 5 lost their disks. The kernel stayed shut
after every vouch, and only wiping the last copy of its data let it begin again.

## Cause

The survivor counts votes by the members that its own log names, and no empty node can take the place of one that was removed.

## Fix

With a vouch, a node tells its replica which nodes have been removed. If the furthest log's voters can never be a majority again, the replica that has it
adds one batch to its own log, which names the wanted nodes as the voters. The vouch then goes on from that log as from any other.

The batch is written in the new era's first term, in which nobody leads. Every node that the map names for the kernel must have answered, and only one of them writes it.

It is not enough that the old voters do not answer. By reading, they could then elect a second leader behind a cut link. So they must have been removed.

## Test

`a_survivor_that_has_missed_a_move_needs_no_node_that_was_removed`, among the simulator's stories. It was expected to fail until this fix, and now also has a
survivor that was only cut off. `a_survivor_that_seats_other_voters_may_crash_meanwhile` cuts the power at eleven moments. Seeds and the model remove no nodes.
The case was also run once on eight real processes, and its history replayed.

## Cost

No format has changed. Such a history changes its members without a joint step, so an auditor must run `crank history keys` again, as after any move of most of a group.

## Independent check

`two_survivors_that_name_removed_voters_end_up_with_one_history` was added, and passes. Two of five survive, with equal or unequal logs. The one that would seat the voters is cut off
at four moments after the vouch, and the operator vouches again. Each run ends with one leader, five replicas that serve, and histories that replay.

By reading, only the lowest holder of the furthest log writes the batch, and only once it has heard every holder. That rests on the survivors' maps naming the same holders. Maps that differ were not tried.
