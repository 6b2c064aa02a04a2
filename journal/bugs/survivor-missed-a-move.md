# No vouch reopened a kernel whose only surviving log had missed a move

Reproduction: the test below. The simulator found a first form of it as soon as it had moves and a vouch in one seed.

## How it showed

A replica was behind while its peers were replaced, and then the new ones lost their disks. The kernel stayed shut after every vouch.

## Cause

The survivor counts votes by the members that its own log names. `crank vouch` reached only those in the cluster map, and a replica that had been
dismissed ignored it. Nor would such a replica vote for a log that ends before its own record.

## Fix

For a kernel without a leader, `/v1/cluster` also lists former members that still have a replica, and the voters that any replica's log names. So the
command vouches for them too. A dismissed replica that is vouched for drops its record and takes part as a lost disk, if its node's map is no older than that record.

## Test

`a_survivor_that_has_missed_a_move_is_elected_by_the_former_members`, among the simulator's stories. It was seen to fail without the fix.

## Cost

Formats: a replica's status names its log's voters.

## Still open

If most of those voters have been removed from the cluster, nobody can vote in their place, and only wiping the survivor lets the kernel begin again.
Its data folder can be kept. The cure would be a reopening that names new members without a joint step, which the audit would have to accept too. It was not tried.
`a_survivor_that_has_missed_a_move_needs_no_node_that_was_removed` is expected to fail.
