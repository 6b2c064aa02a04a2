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

## Independent check

The case that was left open, in which most of those voters have been removed, is now [fixed too](survivor-needs-removed-voters.md).
