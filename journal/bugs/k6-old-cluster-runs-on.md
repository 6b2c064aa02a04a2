# After a restore, the old cluster could run on beside the new one

**Fixed.** Found by an independent check of the operator's tools.

## How it showed

A frozen cluster was restored from its store, and then woke. Both clusters confirmed the sale of the same shares.

## What was tried

| Design | |
|---|---|
| A restore writes `superseded` in the old store | A drill that lacked `--rehearsal` stopped the live cluster |
| The operator says that the old cluster is dead | Nothing checks that, and one that comes back serves |
| Nodes write a heartbeat to the store | An idle cluster would write for ever, and a versioned bucket would keep it all |
| A lease in the store | A store that is down would stop a healthy cluster |
| **A question in the store, which a live node answers** | Chosen |

## Fix

Stores and exports say where their cluster runs, in `whereabouts.json`. Before it founds a cluster, a restore tries the old peer addresses, since a paused process still takes connections.
It then writes a question to `succession.json` in the old store, which every node reads once a second. An answer refuses the restore. After five seconds without one, the restore replaces the question by its own name.
Both writes are conditional on the question, so only one of them happens.

A node that reads that name, at its start or later, seals itself and exits. So does one that calls on a seed of the new cluster. A second restore follows the name, and asks the same of the first.
`crank recover --dead` asks only the nodes that it names, and the next generation then ends the earlier ones in their stores.

If the old store cannot be reached, the restore goes on, and the new cluster writes its name there once it can. It does not ask then, since it has confirmed requests already.

## What no fix can reach

An old cluster that reaches neither its store nor a new seed looks like a dead one, and to itself like one whose store is down. It must serve in that case, so it serves in this one.
The new cluster could keep dialling the old addresses. That is no fix either: an old cluster serves from its start until the first such call, and for good if the networks are apart, or the two have no authority in common.
So this is among [the assumptions](../../docs/guide/guarantees.md#what-is-assumed).

One whose whole machines were suspended serves until its next look at the store, a second after it wakes. A look before each answer would not close that, since it can be suspended just after any look.

An export of format 6 does not say where its cluster ran. Its restore warns of that.

## Test

`successors` among the tests of real clusters, and those of `storage/src/succession.rs`.

## Cost

Each node reads one file a second, and waits up to two seconds for it as it starts. A restore, and each run of a recovery that names dead nodes, takes five seconds longer.
