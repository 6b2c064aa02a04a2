# The shared store as a witness

**The problem.** Only a peer could bar a replaced disk, or find the original of a copy. Two sides that share no peer, but do share the store, both served: [K11](bugs/k11-two-machines-as-one-node.md) and [K7](bugs/k7-copy-counts-as-a-move.md).

Only the option in bold was built, so the others are arguments.

| Option | |
|---|---|
| A lease in the store | It reaches every case, but a store that is down would stop a healthy cluster |
| A running kernel shuts when the store has a later batch | A copy that had written a longer tail there would shut the live cluster |
| The store names each node's latest disk, as peers do | A drill on copies would stop the live nodes. Old disks that were all put back would wait for ever to be dialled |
| **The store records moves, once the old address was asked in vain, and the eras of forced recoveries** | Both are an operator's deliberate acts, and neither depends on a clock |

These two cover every way in which replaced disks can be a majority. Disks that are replaced one at a time have witnessed each other's successors. So a majority was replaced at once, by a move or by empty disks and a forced recovery.

A process at a new address writes a question into `nodes/N`, and waits five seconds. The node at the old address looks each second, and answers. The move is recorded only after the members have allowed it too,
so a copy whose fellows were refused records nothing. A move that could not reach the store asks when it can. If it is answered then, [neither side stops](bugs/left-behind-folders-stop-moved-cluster.md).
A start that turns out shut before it has served [takes its record back](bugs/hot-copies-bar-live-folders.md).

The first test of the eras passed without them. Its old disks had started while the store was away, and [the inquiry](asking-the-cluster.md) keeps asking a store that has never answered. The gap was a group that had had its answer.

**Cost.** Each node reads two more small files a second. A move takes five seconds longer, and any start up to a second longer if the store hangs.
