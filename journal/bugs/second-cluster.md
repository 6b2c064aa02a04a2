# Wiped seeds founded a second cluster beside the first

Reproduction: `second-cluster`

Found by the review of `72f2b53`.

## How it showed

Three wiped seeds started together and founded an empty cluster, while the first one ran and dialled them.

## Cause

Founding took a few milliseconds, and the steward dials once a second. With the control kernel down, nobody need dial a seed for many seconds. A seed
other than the first also went on offering to found a cluster after a member had called on it.

## Fix

Every member calls on the seeds that it has no connection to, about twice a second. The founders wait together for three seconds first, and one that
has been called on withdraws.

If no member can reach any seed in that time, the seeds cannot tell the case from a first start. Only an operator's word could, and a new cluster must start unaided.

## Test

`members::seeds_that_are_all_wiped_join_the_cluster_that_runs`, with the control kernel down. It was seen to fail without the fix.

## Cost

A new cluster, also that of `crank dev`, takes three seconds longer to start. A seed that is down is dialled twice a second or so by each member of a
small cluster. The knock's format changed.

## Independent check

A member waited up to 30 seconds for a seed's answer before it called that seed again. So seeds that had hung, and whose connections died in
silence, could come back wiped and hear no call in their three seconds. Calls now overlap, and each is given up after five seconds.
`a_seed_is_called_again_while_an_earlier_call_hangs` was seen to fail without that.

Seeds that no member can reach for three seconds still found a cluster, and so may seeds that the members' own `--seeds` do not name, while the
control kernel is down. No fix was found that lets a new cluster start unaided: those seeds see exactly what a first start sees.
So a new cluster no longer starts unaided: [founding takes `crank init`](../founding.md).
