# Feeds and look-ups

**Problem.** Trades settled, and then nobody could get at them. A key was forgotten after 15 minutes. Events had a cursor for each kernel, and a kernel kept 16 MiB of them:
17 s at the peak, had Tidewater emitted any.

## Where the outcomes come from

| Option | Cost | |
|---|---|---|
| One indexer that replays the history | A replica takes 35 µs a settlement, so 4.7 cores at the peak, and every kernel's state in one process | Not built. It fits on none of the target's machines, and needs a second one for failover |
| Send each event to its recipient's kernel, and keep it in that state | A sixth delivery, and packets for leaders. The largest firm's home would get a third of all trades, which splitting exists to prevent | Not built |
| **Followers keep what they compute anyway** | No replay, no packet, and nothing on the preferred leader | Each follower has a copy, so a failover loses no time. Replay is left for gaps |

A node that loads a checkpoint, or finds its index damaged, replays its own history. Copying a peer's index would be far quicker, but would be a second mechanism. It is the next step
if histories grow to months: a day at the peak is about five minutes for each kernel.

## One cursor for all kernels

A split firm's trades end on every kernel.

| Option | For | Against |
|---|---|---|
| A number that the index hands out | Short | It depends on the order of arrival, so a rebuild or another replica gives it another meaning |
| A position for each kernel | A kernel that is down delays only its own events | 400 characters on each event with 64 kernels, and two readers see different orders |
| **A place in the order of batch time, kernel, batch and position** | Short, and a function of the history. A time is a cursor too | An event must wait until every kernel has passed it |

Only the last was built. A quiet kernel cannot promise that its next batch will be later, since the next leader may have another clock. So it logs a tick when a feed waits for it.
A follower of an idle cluster causes none: we counted no batch in 4 s. The price is that a kernel without a majority holds up every feed.

A restore or a vouch changes what lies before a place. The batch that carries a kernel past the place is exactly the one that must still be history, so a cursor holds the sum of those batches' eras.

## The disk

`fjall` checks every block that it reads, and is pure Rust. An entry for each key and each recipient would be three insertions a trade on each follower, so records are packed:
2 MiB of excerpts become a few hundred entries (`index/src/run.rs`). With one keyspace, a run and the note that it is there cannot come apart in a power failure.
The roofline is compressing about 350 bytes a trade, which is near 1 µs. The index's threads take 2.2 µs a copy at a tenth of the size, and 3.3 at full size, where pointers are compacted.

A look-up reads one list of pointers from each run, so its time grows with the history, but slowly. [The manual](#costs) has the figures.

## What it costs the main job

The target is under 10% of the throughput. All runs are of `saturate-wide --contracts 100000`, on three nodes and eight cores of a crowded machine.
Alternating runs differed twofold among themselves, so each pair ran at the same time, on the same cores. That leaves each cluster few cores, and a dearer settlement then also means smaller batches.

| Pairs | Change in settlements a second, in % | In CPU a settlement |
|---|---|---|
| The first version, against `8df1a4d7` with neither events nor index | -24, -12, -13, -22 | +21, +18, +14, +20 |
| With one buffer for events, against the same program and a Tidewater that does not emit | -6, -3, +7, -13, -7 | +9, +12, 0, +17, +9 |
| One program and app on both sides | +5, -5 | -5, +6 |

So emitting costs about 6% of the throughput, though the noise is nearly as large. Keys are indexed on both sides of the second row, so the two rows do not show what the buffer gained by itself.

In a profile of a pair of the first kind, the index's threads took 3 µs of 246 a settlement. The allocator took 3.6 more than before, fresh memory 2.6 and copying 2.0: an event was nine allocations, which another thread often freed.
A batch now gathers its events in one buffer (`kernel/src/api/event_log.rs`).

## Wrong guesses

- **That scopes would do for feeds.** Tidewater promises to hold against a token that is too wide, and a feed ran none of its code. Hence the view `authorize_feed`.
- **That a new Parquet column breaks nothing.** As `key`, it made the manual's own join of `deliveries` and `writes` ambiguous.
- **That instructions would tell the cost of emitting.** They rose by 3.9%, and missed the allocator's slow paths and the cold memory.
- That two workers would be better than one for the store. One of them spins while the other compacts: 1.9% of a saturated node. With one, 4.2 µs a trade became 3.3.
- The first rebuild began sixteen checkpoints back, so the latest events were the last of those to return. It now begins one back, and doubles.

## Not done

- Keys from before an upgrade from format 5 are not indexed, since only the old program can run those batches.
- Nothing was measured on separate machines. There, a node with followers asks up to 64 others twelve times a second.
- That expired events give their room back has not been seen at scale. The store frees it only as it compacts.

## Costs

One node with 64 kernels, saturated on eight cores of a busy machine, with its data in memory. 202 firms followed their feeds, the largest among them. Each column is one run of
`bench/run feeds --nodes 1 --replicas 1 --rate 0 --in-flight 8192 --seconds S`, on the quick build.

| | 1,830,000 trades | 21,400,000 trades, or over 100,000,000 deliveries |
|---|---|---|
| Settled a second | 101,000 | 111,000 |
| From a trade's answer to its event: p50, p99 | 79, 133 ms | 60, 145 ms |
| A look-up of the oldest keys and of unused ones: p50, worst of 400 | 2.7, 7.6 ms | 2.9, 13 ms |
| `crank trace --key` | 2.1 s | 1.9 s |
| A small firm's whole feed | 108 events in 29 ms | 447 in 192 ms |
| The largest firm's | 634,000 in 2.9 s | 6,590,000 in 32 s |
| Disk for a trade, in one copy | 161 bytes | 159 |

On a disk, with the page cache dropped before each, look-ups among 1,600,000 trades a kernel took at most 9 ms. With three nodes at 15,000 requests a second, events were heard within 78 ms at p99.

Emitting costs Tidewater about 6% of its saturated throughput, and 9% more CPU. Those are medians of five noisy pairs, which [a section above](#what-it-costs-the-main-job) lists.

By extrapolation, a day of 500,000,000 trades on 64 kernels takes **80 GB for each copy**, or 1.25 GB for each follower's replica. A look-up in that day takes **under 50 ms**, and a small firm reads
the day's feed in about 5 s. Memory does not grow with the history: it is 2 to 4 MiB for each kernel that a node indexes, and about 50 MiB of buffers.
