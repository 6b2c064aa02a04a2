# Starting copies of the data folders stopped the live cluster

Reproduction: `backup-drill-stops-cluster`

## How it showed

Copies of three folders were started at other addresses, with only each other as seeds. All live nodes exited. After a restart they sometimes dialled only the copies' addresses, for ever.

## Cause

The copies dialled the addresses in their saved map, and the later start of a node wins. A node that came back at the address in the map was not taken for one that had moved,
so the seeds ignored where it was.

## Fix

A folder at a new address asks its old address, and wherever other members last saw it, whether its node still runs. If so it refuses to start. Seeds now also
hear a node that has returned to its listed address.

Letting the copies run as an isolated cluster was rejected on paper. They would have to remember for good which addresses not to dial, and teach that to each node that joins.
They would also have the live cluster's identity, and so write another history into its shared store.

A copy that starts while its original is down or out of reach still counts as a move.

## Test

`backups`, in the cluster tests, and `a_node_that_returns_to_its_listed_address_is_dialled_there`.
