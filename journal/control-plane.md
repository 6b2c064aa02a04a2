# The control plane

**The problem.** Placement followed from flags, so a cluster could not grow, and a dead machine stayed a hole. At 320 machines one is
always dead. What replaces the flags must not become something that trades, or a restart, depend on; and at 1,000 one-core machines, where
a packet out and in costs about 45 us, nothing may be all-to-all.

Only the chosen options were built. The others were reasoned about, unless a figure is given.

## Where the map lives

| Option | |
|---|---|
| An actor in an ordinary kernel | The least new machinery. But a plain `cargo build` has no WebAssembly compiler, and the map would share a fate with trades |
| A second use of raft-rs | A second log, gate, checkpoint and rejoin to get right. The rejoin protocol alone took a model check |
| The typed map as a kernel's state | The planner would then be under the rules' version, and every improvement to it a new one |
| **A registry of opaque values in one more kernel** | One small file in the kernel. The node crate does not know that there is a control plane |

Compare-and-set on the whole map means that the steward needs no lease: of two that think they are it, one is refused. It also means that
any node can take an order or admit a newcomer, with no protocol for finding the steward. Contention is the price. Each node amends one
at a time, and founders do not amend at all.

Each fact carries its version instead of there being a log of deltas. Nothing is ever cut, so any copy serves any other. Struck-out notes
and removed nodes stay, at some tens of bytes each.

## Who is alive

| Option | |
|---|---|
| Every node reports to the steward | A thousand connections on one node, each pinged every second: about 4.5% of its core before it does anything. And `/v1/cluster` would need a second way, for when there is no steward |
| Gossip with suspicion, as in SWIM | Says who is up, but not how their replicas are, and only eventually. Clients ask `/v1/cluster` just when a leader has changed |
| Leaders report their silent followers | Free, but blind to nodes with no replicas and to kernels with no leader |
| **One survey, through squads of 32** | The same code serves the steward and `/v1/cluster`, and carries the map's version both ways |

The first version had every starting node ask three of the control kernel's replicas for news. At 320 nodes that left 324 sockets on each
of them, against a median of 14: the star that the squads were meant to avoid. A node now asks only when nobody has asked it.

## Founding once

The flags used to make the first placement a pure function, so a wiped node simply computed it again. That is only safe while placement never
changes: once a kernel has moved, its three founders, wiped together, would begin it anew. Electing a founder by majority among the seeds has the
same flaw, since two wiped seeds of three are a majority. So founding takes *every* seed, blank at one moment, which the first seed knows
because it keeps their knocks waiting; and the charter has a random id, so that if it happens all the same, the two clusters refuse each other.

A node with no disk needs something to be known by. A number in its command is what we wanted to be rid of, and a new number for every wipe
would need the control plane just when it may be down, and would rebuild replicas elsewhere that can be refilled in place. So it is the address.

That broke something that had worked: with the addresses in a cached map, a cluster whose addresses *all* change cannot elect the control
kernel that would record them. It was noticed while rewriting the sentence of the docs that promised it. Such nodes now meet at the seeds.

## Moving little

A minimum-cost flow would give the best placement, but a small change of its input can change much of its output. The steward is greedy,
and takes only steps that strictly improve zones, then replicas, then leaders, so it cannot oscillate. Only the fullest nodes give. On the toy
cluster of `control/tests/scenarios.rs`, growing from 5 nodes to 9 with 54 replicas takes 24 moves, which is the least possible.

Swapping leaders only within a kernel gets stuck with loads of 2, 1 and 0 along a chain, so it searches for the chain.

Holding still during a mass outage is not enough. As machines boot one by one, the count falls below the threshold while the rest have
been down for longer than the grace, and all of those would be healed at once. So the grace starts when the outage ends.

A move that cannot progress must not count against the ration, or two kernels without a majority would stop all healing in a small cluster.

## Measured

`bench/crowd.py`: processes on one 32-core machine that was busy with other work, a debug build, data in memory, three zones, no load. The
times are therefore rough, and say nothing of real networks or disks. The CPU shares are CPU time.

| Nodes, kernels x replicas | Forms in | Idle, median and busiest | Lost | Healed after the 5 s of grace |
|---|---|---|---|---|
| 320, 64 x 5, first version | 6.6 s | 0.23% and 2.1% of a core | 16 | 13 s |
| 180, 184 x 3 | 3.6 s | 0.32% and 0.9%; 10 and 57 sockets | 9 | 11 s |

On 12 nodes, 1,024 kernels of three form in 2.4 s, and Tidewater is deployed to them in 20 s.

A run of 1,000 was begun and abandoned: each node started a run thread for every core, and together they used up the machine's 32,768
process ids. The script now asks for one. So that size has been run only on the toy cluster, which has the steward but no network.
