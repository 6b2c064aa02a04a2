# A node that could not learn of a revocation or a removal went on without it for ever (K43)

**Fixed.** An independent check of the documents listed it. It covers K114 and K115, which ask for a bound.

## Cause

Nothing bounded the age of a node's map.

## Fix

A secure node has a lease on its map, of 24 hours unless `--map-lease` says otherwise. It renews that whenever most of the control kernel's nodes have told it their news, and asks them every quarter of an hour.
That kernel need not serve for this. The time is kept in the data folder. Once the lease has lapsed, the node answers every token with 503, ends its streams, and drops all messages of replicas and doors.

Within the lease nothing can be done, since a node that is cut off [sees the same](removed-node-poses-as-control-leader.md#what-no-fix-can-reach) as one that must serve through an outage.
An earlier attempt stopped at the admin who would be locked out. That admin restarts the nodes with a longer lease.

## Test

`a_node_whose_map_is_a_day_old_hears_no_replica_until_it_is_confirmed`, `a_restart_does_not_renew_the_lease`, and `a_node_that_is_alone_for_its_whole_lease_honours_no_token` on real nodes.

## Cost

A secure cluster in which most of the control kernel's nodes have been down for a day stops serving, until they are back or the lease is raised. So D69 now holds for the length of the lease. An open cluster has none.
