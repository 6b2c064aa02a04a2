# Where a node's time goes, apart from the actors

## The problem

At *half* of its saturation rate the first version still kept 9.6 of 12 cores busy, at nearly twice the CPU a settlement, and its p99
was 266 ms. One lone client cost 8.7 ms of CPU a settlement. With no batch interval, a node turns whatever CPU it has into more and smaller
batches, and each costs every replica five or six wake-ups of a thread. A profile at half load shows 30% of the time in the system,
most of it in switching and waking.

## What was tried

One build (`1a14b70`, with `baa113d` before it) with each change behind a switch, three rounds of all variants in turn, on an otherwise idle
AMD EPYC. Runs were short, 4 s, with 60,000 contracts. All three runs are given.

| Change | Workload | Without | With | Kept |
|---|---|---|---|---|
| Let a busy kernel's inputs gather for up to 2 ms | 15,000 a second on 12 cores, p99 ms | 69, 65, 69 | 29, 27, 27 | yes |
| The same for 4 ms, against 2 | 50,000 a second, 64 kernels, 32 cores, p99 ms | 216, 126, 148 | 121, 114, 112 | no: `--gather-us` sets it |
| A thread for each kernel, against one shared pool | Saturation on 12 cores, thousands a second | 27.4, 27.8, 31.0 | 33.0, 30.7, 33.6 | yes |
| | 64 kernels as above, p99 ms | 216, 126, 148 | 131, 116, 112 | |
| A shared pool of 4 threads, against 12 | Saturation | 27.4, 27.8, 31.0 | 30.1, 31.5, 29.5 | no |
| Huge pages | Saturation | 29.3, 28.1, 30.1 | 27.4, 27.8, 31.0 | no: they add 150 MB |
| Whoever posts to an idle node runs its round itself | One client, p50 ms | 4.5, 4.0, 4.3 | 4.3, 3.4, 3.9 | no |
| | 15,000 a second, p99 ms | 26, 26, 24 | 29, 27, 27 | |

Running the node's round in passing removes three wake-ups a hop, and I expected it to halve a lone client's wait. It gave a tenth, and under
load it kept the log's and the sockets' threads from their own work. The p99 under load is the job, so `83bb54e` removed it.

Gathering did not lower the CPU a settlement at all (690 µs either way), which was the reason for building it. What it removed was a tail:
the runs without it also peaked 100 MB higher, which suggests that their many small batches brought on a checkpoint within the 4 s. That
was not confirmed, so part of this gain may be a checkpoint put off and not one avoided.

Two changes were kept without a measurement of their own:

- **A bare ack does not get a batch** if it acknowledges only a trickle. It rides in the next, or in one at the next heartbeat. A lone settlement
  had been followed by batches that did nothing else. The simulator then found a lost ack that this made likelier ([bugs.md](bugs.md)).
- **A node is split into shards**, one for each 8 cores, since its one thread took 17 µs a settlement with 64 kernels and could never have carried
  135,000. No run has yet come near that limit. Shards also caused a data-loss bug: write ids became per shard, and the log
  still took them for unique when it retried after a full disk.

Longer runs of the result bear that doubt out: over 8 s at 12,000 a second, p99 is 90 to 104 ms, against 188 to 377 for the first version.

## Later: one queue after all

With 64 kernels, a thread for each means 192 threads on one machine, each with a cold guest instance. One build with switches, on three separate 8-core machines, three nodes
and 32 kernels on each, 600 settlements in flight; thousands settled a second on each machine, in one 4 s run. The machines' own noise is about a tenth.

| Threads for kernels, on each node | | | |
|---|---|---|---|
| One for each kernel | 12.6 | 10.6 | 13.2 |
| 3, with kernels dealt out | 14.3 | 11.9 | 14.0 |
| 8, one queue, the last to sleep woken first | 13.9 | 12.3 | 13.8 |
| **3, the same** | 14.7 | 12.3 | 14.5 |
| 8, the same, woken only for a backlog | 14.0 | 11.3 | 14.4 |
| 8, the same, at nice 10 | 14.8 | 12.5 | 13.6 |
| 8, the same, at idle priority | 11.4 | 10.0 | 11.3 |
| 3, the same, and the node's rounds 500 µs apart | 15.0 | 12.0 | 15.0 |

So there is now one queue (2cbb279), and `crank dev` divides the cores among its nodes. Spacing the rounds cut p99 by about 6% at saturation, but adds milliseconds at
light load, and was dropped. Lower priority let the other threads wake more often and do less each time. None of it is a large gain: kernels are 60 to 70% of the CPU, and
[their own cost](cold-state.md) is what moved the figures. Two earlier rounds were void, because a script's variable had overwritten the switch.

## Wrong guesses

- That the node's thread would be the first wall. It is the kernels: 65 to 86% of a node's time, at about 100 µs a settlement on each replica,
  where the same code alone on one warm thread takes 35. The profile is flat and its top entries are first touches of memory.
- That a profile on a shared, overloaded machine says anything about waiting. Two such comparisons were thrown away.

## What to build next

1. Make a settlement cheaper in the kernel by design: do not run a task for the first reply of a `join` (two of nine cranks).
2. Run all of a thread's kernels from one wake-up, on a fixed beat under load, so that a node pays for a wake-up once a millisecond and not once
   a batch.
3. Take checkpoints off the busy cores' backs: sealing is 2 µs a record, and the seconds with a checkpoint are the ones with the worst p99.
