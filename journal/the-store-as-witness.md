# The shared store as a witness

[A later design](identity.md) has replaced this one.

**The problem.** Only a peer could bar a replaced disk, or find the original of a copy. Two sides that share no peer, but do share the store, both served: [K11](bugs/k11-two-machines-as-one-node.md) and [K7](bugs/k7-copy-counts-as-a-move.md).

Only the option in bold was built, so the others are arguments.

| Option | |
|---|---|
| A lease in the store | It reaches every case, but a store that is down would stop a healthy cluster |
| A running kernel shuts when the store has a later batch | A copy that had written a longer tail there would shut the live cluster |
| The store names each node's latest disk, as peers do | A drill on copies would stop the live nodes. Old disks that were all put back would wait for ever to be dialled |
| **The store records moves, once the old address was asked in vain, and the eras of forced recoveries** | Both are an operator's deliberate acts, and neither depends on a clock |

These two cover every way in which replaced disks can be a majority. Disks that are replaced one at a time have witnessed each other's successors. So a majority was replaced at once, by a move or by empty disks and a forced recovery.

The first test of the eras passed without them. Its old disks had started while the store was away, and [the inquiry](asking-the-cluster.md) keeps asking a store that has never answered. The gap was a group that had had its answer.

## The holder

**A process becomes its node's holder once it serves and has asked for any other in vain. Only the holder writes history.**

It writes its question into `nodes/N`, and looks five more times, a second apart. The holder answers, and so does a process that has got further, or that serves too and has run longer.
An answer is final for that process. Nor does a process become the holder while one of its fellows stands answered, for its own original may just be down. Every write of the record is conditional.

A folder from another address asks before it starts. Its node's thread then records the move, in the round in which a kernel first has a leader and before anything is sent. Any other start asks while it serves.

| Case | What follows |
|---|---|
| A copy, cold or hot, at a new address; the node runs | It is refused |
| The same, but the store is slow or down at its start | It exits if it has yet to serve. Otherwise it archives nothing |
| A copy at the node's own address; the node runs | It archives nothing |
| The node restarts while such a copy runs on | The node holds again |
| An operator vouches for copies that were answered | They note no forced recovery, so the live cluster serves on |
| A process has served, and loses its leaders before it holds | It still becomes the holder |
| Copies of all nodes; one original is down | Its copy waits for its fellows |
| A copy at a new address; the node is down, but has served from a later start | It is refused |
| A copy that stays shut, or is stopped or restarted at any point before it serves | It bars nobody |
| The originals begin to serve while it is shut | It exits |
| A copy serves, with a vouch or without, at its first start or a later one; the node is down | That is a move. The folder that was left is refused |
| The same while the store is down | The move is recorded five seconds after the store is back |
| Both sides began to serve while the store was down | The elder holds. [Neither stops](bugs/left-behind-folders-stop-moved-cluster.md) |
| An empty disk replaces one that still runs | The empty one holds |

`storage/tests/archive/residences.rs` goes through these, and `cli/tests/cluster/doubles.rs` has some with real processes.

Three earlier rules failed, since each tied the record to a start:

| Rule | |
|---|---|
| Any start at a new address records a move, and whoever is answered exits | [Stale copies barred the true folders](bugs/stale-copies-bar-live-folders.md), and old folders stopped a moved cluster |
| Only the first start of the latest folder does, and a late answer is only logged | [Moves went unrecorded](bugs/unrecorded-move-lets-both-sites-serve.md), and [copies replaced the backup](bugs/answered-copies-replace-backup.md) |
| A start that turns out shut takes its record back | [The next start recorded nothing](bugs/restart-before-vouch-lets-both-sites-serve.md) |

**Cost.** Each node reads two more small files a second, and writes one about three times at each start. After a restart it archives five seconds later.
A move takes five seconds longer. If the store hangs, any start takes up to a second longer, and a move up to three.
