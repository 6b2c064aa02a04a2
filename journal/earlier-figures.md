# The figures of earlier builds

All of these are of commits up to `c45a34cd`. [performance.md](../docs/performance.md) has today's, and [another entry](first-runs-on-320-machines.md) the first runs on 320 machines.

## Every second, and the cost of a settlement

These are of `3420e30`, built by `cargo xtask build`, with default flags. Every answer and the final books were right in every run. "Before" is `37ca71d`, which settles in nine deliveries.

**Beside the earlier build.** One quiet machine of 32 cores, with three nodes and three replicas, in three alternating runs. All three figures are given.
The command is `bench/targets ROW`, with the flags shown, and both builds were driven by the later one's generator.

| Row | Before | `3420e30` | Target | |
|---|---|---|---|---|
| `saturated --seconds 15`: thousands settled a second | 56.1, 55.2, 56.2 | 168, 182, 187 | 3.5 times | **Missed**: 3.25 times |
| The same: µs of CPU a settlement | 443, 442, 439 | 161, 149, 147 | | |
| `nine --seconds 15`: thousands settled a second | The same runs | 58.0, 57.8, 56.5 | 1.5 times | **Missed**: 1.03 times |
| The same: µs of CPU a settlement; p99 in ms | As above; 350, 422, 399 | 393, 396, 406; 594, 635, 664 | | The p99 is worse, and the p50 went from about 100 to 40 |
| `light --seconds 10`, 5,000 a second: cores | 15.8, 15.9, 16.2 | 5.7, 5.7, 5.4 | A quarter | **Missed**: 0.36 |
| The same: p50 in ms | 13.6, 15.0, 15.0 | 5.0, 5.5, 5.6 | No higher | Met |
| `single --seconds 3`: p50 in ms | 4.5, 4.6, 5.4 | 2.1, 2.3, 2.0 | Twice the floor | **Missed**: 2.7 times the floor of its three hops, 0.78 |
| `relay --calls 150`, call and reply through 12 kernels: p50 in ms | 18.2, 17.9, 22.8 | 14.8, 15.4, 14.2 | Twice the floor | **Missed**: 2.4, 2.6 and 2.0 times |
| `hot`: thousands of deliveries a second | 189, 200, 167 | 257, 227, 255 | Twice | **Missed**: 1.35 times |
| `replay --count 3000000`: thousands of deliveries a second on one core | 124, 126, 128 | 110, 118, 116 | 300, or twice | **Missed**, and 0.92 times |

The two replays are of different protocols. A settlement has five deliveries where it had nine, so it replays sooner, but each delivery does more.

| What it costs elsewhere, in the same runs | Before | `3420e30` |
|---|---|---|
| MiB a node when saturated | 1,982, 2,012, 2,011 | 2,015, 2,082, 2,064, with three times as many keys |
| A flood's neighbours on its kernel, p99 in ms (`bench/run flood-local-cheap`) | 6.0, 5.3, 5.6 | 5.5, 4.8, 4.3 |
| The same on its stream | 17.5, 16.1, 15.9 | 8.2, 9.8, 7.7 |
| A release build from nothing | 303 s | 512 s |

Restart time, the size of the history and the idle cost were not measured again.

**Long runs.** Each is one run. The single machine was another than the one above, and a faster one: it saturated at 278,000 a second.

| | p50, p99 in ms | Usual and worst second's p99 | Target | |
|---|---|---|---|---|
| The peak on one machine for 5 minutes, generator included (`bench/targets peak`) | 5.9, 20 | 18, 130 | 50 in every second | **Missed** in 2 seconds of 300 |
| The peak on 20 machines of 8 cores for 5 minutes (`bench/fleet`) | 11, 35 | 32, 58 | 40, and 50 in every second | The p99 is met. **Missed** in the first second, when the firms split; the next worst had 47 |
| The same machines, `eccecf9`, 25 s | 16, 54 | 48, 183 | | |
| The same machines, `--skew moving`, 40 s | 28, 717 | 127, 3,782 | The usual within 2 s of a change | **Missed** after at least four changes of seven, and 1,499 requests were given up |
| Half of saturation, 156,000 requests a second, for 20 minutes (`bench/targets half`) | | 19, 222 | At most twice | **Missed** in 34 seconds of 1,200 |

In that last run a node grew to 9,305 MiB while keys filled their 15 minutes, and then held 9,491 to 9,624. The run counted 62 elections, and we do not know why.
Large files were deleted from the same disk in its second and third minutes.

The hosts of separate machines matter more than any of these changes. An hour earlier, on a cluster where 16 of 20 machines lost over 0.4 cores to their hosts, `c60cc7a` had a p99 of 74 ms.
[The summaries](../bench/results/every-second.jsonl) have those runs. So does a single machine's speed: on one that saturated at 160,000 a second, without the compiler's profile, the peak had a p99 of 155 to 680 ms.

[The journal](where-the-time-goes.md) tells how the limit moved, and what stands in the way of each row.

## Split firms

Twenty separate machines of 8 cores and six generators, 64 kernels of five replicas, TLS and tokens, default flags, 30,000 firms, 2,000,000 contracts, and
150,000 requests a second for 60 s unless noted. Every answer and the final books were right in every run.

    bench/fleet all NAME --nodes FILE --loaders FILE --keys KEYS -- --firms 30000 --contracts 2000000 \
        --rate 150000 --seconds 60 --timeout-ms 5000 --skew clearing

These are virtual machines on shared hosts, and four clusters differed by a factor of two. A read of one actor, which takes one commit, had a p50 of about 8 ms on A and at first on B, and 14 to
18 ms on C and D. From B's third run on, the busiest machine lost up to 2.8 of its cores to its host. The code is not the cause: `35402fd` had a p99 of 30 ms on B, and of 75 on D, just after `f3e1bfc` had 71 there.
**Each figure is the p99 of one run, in ms**, and [the summaries](../bench/results/split-firms.jsonl) have every run.

| Workload | Target | A, `c57da65` | B, `35402fd` | C, `0465ac0` | D, `f3e1bfc` | |
|---|---|---|---|---|---|---|
| Clearing skew | 60, nothing given up | 30 (30 s) | 30 | 63 | 71 | Met on A and B only. Nothing was given up on any |
| `--ids plain` | 120 | | 99 | | | Met |
| `--funding exact` | 120, all settle | 31 | 58 | | | Met |
| `--funding thin` | Holds the rate | 482 (30 s) | 190 | | | Met |
| The same at 60,000 a second: rejected | At most a point more than unsplit | | 3.07%, and 3.09% unsplit | | | Met |
| `--reads skewed`: trades, reads | 60, 60 | 30, 43 (20 s) | 56, 86 | 60, 80 | 59, 77 | **Missed** for reads in every run of 60 s |
| `--skew moving` | The usual p99 within 2 s of a change | 77 (40 s) | 3,857; 840 | 4,093 | | **Missed**, and on B and C requests were given up |
| `--skew uniform` | 75 | | 83; 77 | 67 | | Met in one run of three |
| Clearing skew, and one machine loses power | | | | | 53; that second 689 | Nothing was given up |
| `37ca71d`, clearing skew, 15 s | | | | | 5 s timeout | It settled 104,000 a second of 134,000 |

Two later changes were measured on a sixth cluster, F. The last step of a read no longer takes a round of consensus, and a split hands out rights in pages.

| `--reads skewed` on F | Trades | Reads | The second in which firms split |
|---|---|---|---|
| Before, `0db8fa6` (30 s) | 46 | 68 | 144 |
| After, `3de5f8d` | 40 | **52**, which meets the target | 55 |

- A read of a split firm takes the slowest of 64 commits, so it suffers most from a slow machine.
- When the busy firms change, their contracts stay where they were placed, and one kernel runs a sixth of all settlements.
  [The journal](handing-out-rights.md) has what was tried, and compares splitting with not splitting.

One quiet machine of 32 cores, three nodes, 64 kernels of three replicas, 500,000 contracts and clearing skew, saturated: `bench/run saturate-wide`, with
`--protocol nine` for the last row. Six alternating runs of 15 s, as median and range.

| | Thousands settled a second | CPU a settlement, µs | Target | |
|---|---|---|---|---|
| `37ca71d` | 57.4 (45.8 to 61.6) | 429 | | |
| `0465ac0` | 126.0 (105.3 to 133.0) | 215 | Twice as many | Met: 2.2 times |
| `0465ac0`, nine deliveries | 55.6 (54.0 to 58.6) | 438 | No slower | 0.97 times, within the earlier build's range |

Three earlier rounds, of `35402fd`, gave 2.03 and 0.95 times. So the gain is the protocol's, and the runtime may have become a few percent slower.

## With nine deliveries

Every figure is with sync, majority replication, the gate, metering, idempotency keys and history on, and with every answer checked. None was wrong.
Three node processes hold three replicas of each kernel, and share the machine with the generator. A cell is the median of three runs,
with the worst in brackets, unless it says otherwise.

| Machine | | Commit |
|---|---|---|
| Quiet | 32 virtual cores of an AMD EPYC, running nothing else. Its host has other tenants: the first round was up to a third slower than the last | `3846594` |
| Crowded | 32 virtual cores of an Intel Xeon, at a load average of 70 to 470 from other work. Sizes and counts mean something there; waits do not | `70d2868` |

Later changes to the request path, which pace packets and time each stage, are not in these figures.

`bench/round PART` holds the exact commands, and runs the builds in turn. [bench/README.md](../bench/README.md) explains the workloads.

## Beside the first version and Restate

Quiet machine, 12 cores; `bench/round throughput waits`. [`first-version`](first-version.md) is `18e63be`, and Restate is 1.7.12.

| | `first-version` | `3846594` | Restate | Floor | Target | |
|---|---|---|---|---|---|---|
| Settlements a second, uniform | 22,282 (19,012) | 43,604 (30,466) | 1,060 (945) | | 30 x Restate | Met: 41 x, and 32 x in the worst round |
| The same, Zipf | 21,661 (19,898) | 37,893 (31,435) | 397 (368) | | 100 x | **Missed**: 95 x. By round, 79, 103 and 111 |
| CPU a settlement on all replicas, uniform, µs | 487 (557) | 244 (343) | 10,019 (10,734) | | | |
| One settlement, one client, p50, ms | 6.75 (7.96) | 4.92 (5.72) | 28.3 (32.4) | 1.84 | A tenth of Restate's | **Missed**: a sixth |
| Call and reply through 12 kernels, p50, ms | 31.6 (33.5) | 18.3 (20.6) | 109.6 (112.6) | 7.44 | Twice the floor; a fifth of Restate's | **Missed**: 2.5 x. Met: a sixth |
| The same, forwarded | 17.3 (18.8) | 10.8 (12.2) | 67.6 (69.1) | 4.21 | About half of that | 59%; the floor's is 57% |

Loads ran for 6 s. Restate had 10,000 firms and contracts against our 30,000 and 200,000, and no reads, which favours it. But on another machine it has settled 1,510 to
1,730 a second uniform and 465 to 520 Zipf. Against those figures the first two rows are 27 x and 77 x, and **both miss**.

![Waits against load](images/load.svg)

`bench/round sweeps`: one run each, uniform, 5 s a point. The p99 passes 50 ms between a fifth and two fifths of saturation, long before the median does. All points
share one cluster, which saturated at 44,000 a second when new and settled only 33,700 at the last point. So the 6 s figures above are probably more than can be kept up.

## Tidewater's peak

Quiet machine, all cores, 64 kernels, 2,000,000 contracts, clearing skew; `bench/round peak beyond`. The target is 150,000 requests a second, which is 134,000 settlements, for
60 s, with a p99 within 50 ms in every second. **It is missed, and no rate that was tried kept that p99 in every second.**

| Requests a second | Runs | Settled a second | p50, ms | p99, ms | Worst second's p99 | Seconds over 50 ms | Cores, all nodes | MiB a node |
|---|---|---|---|---|---|---|---|---|
| 150,000 for 5 s | 1 | 35,557 | 10,551 | 16,712 | 18,874 | All | 27 | 3,243 |
| 8,192 in flight for 6 s | 3 | 50,450 (44,359) | 113 (117) | 434 (610) | 532 (643) | All | 24 | 2,527 (2,747) |
| 10,000 for 60 s | 1 | 8,923 | 22 | 138 | 207 | 7 | 19 | 2,802 |
| 5,000 for 60 s | 2 | 4,465; 4,473 | 14; 16 | 53; 70 | 99; 142 | 3 or 4; 3 | 16 | 2,284; 2,269 |

Memory is within the 4 GiB allowed. A kept key costs 94 B. One run of `bench/round ladder`, with 300,000 contracts and 10 s a step, on a contended host:

| Requests a second | 10,000 | 20,000 | 30,000 | 40,000 | 50,000 |
|---|---|---|---|---|---|
| p50, ms | 32 | 39 | 44 | 45 | 69 |
| Worst second's p99, ms | 55 | 68 | 72 | 122 | 121 |
| CPU a settlement, µs | 1,879 | 1,058 | 761 | 629 | 499 |

## Failures and overload

Quiet machine, all cores, 64 kernels, 200,000 contracts; `bench/round faults`. **Here "peak" is 50,000 requests a second**, about what the machine keeps up with,
so the nodes fail at 35,000 and not at 105,000. Restate was not put through these.

| | `first-version` | `3846594` | Target | |
|---|---|---|---|---|
| Killed: a kernel's longest gap, ms | 213 (403) | 155 (156) | 300 | Met |
| Its return: worst second's p99, ms | 2,408 (2,933), from 156 | 291 (297), from 71 | Unnoticed | **Missed** |
| Paused: longest gap, ms | | 882 (928) | 1,500 | Met |
| Its return | | 194 (204), from 75 | Unnoticed | **Missed** |
| Cut off: longest gap, ms | | No figure: see below | 1,500 | **Not shown** |
| A follower lost, with 2 kernels at 10,000 a second: p99, ms | | 22 (31), from 18 | Unnoticed | Met |
| Its catching up | | 38 (48) | Unnoticed | **Missed** in two runs |
| Three times peak, then a storm: least share of peak that is settled | | 106% (84%) | 80% | Met |
| Seconds until waits are normal | | 3 (5) | 5 | Met |
| MiB a node, from 1,131 | | 1,656 (1,667) | Bounded | Met |
| Attempts unanswered when their client gave up, after 3 s | | 3,209 (6,606), beside 114,771 refused | None | **Missed** |

*Unnoticed* is at most twice the quiet p99, or 5 ms more. No healthy cluster had an election.

`node-cut-off` restarts its nodes before it begins. With 64 kernels, in all three runs, the leaders were not back where they had been within two minutes, so it never began. Whether the
benchmark or the placing of leaders is at fault is not known. With 12 kernels at 25,000 a second, [an earlier build](failover.md) had a gap of 861 ms in one run.

![Each second of a failover](images/failover.svg)

Three runs each. The node is back 5 s after the fault. The runs with a kill end while it is still taking its kernels back, so its return may cost more than is shown.

## One busy actor

Quiet machine, all cores, 12 kernels; `bench/round floods`. One actor takes 188,721 (178,479) deliveries a second, and took 120,402 (111,137) in `first-version`.
The target of 250,000 is **missed**.

| 500,000 queued messages | Others' p99 on that kernel, ms | When quiet | On that stream | When quiet | Runs unnoticed |
|---|---|---|---|---|---|
| Cheap, from its own kernel | 5.4 (5.9) | 2.3 | 14.6 (16.5) | 7.7 | **1 of 3** |
| Costly, from its own kernel | 4.6 (6.0) | 2.3 | 12.8 (15.9) | 7.6 | 3 of 3 |
| Cheap, from another | 6.1 (7.0) | 2.4 | 16.3 (17.3) | 7.6 | **1 of 3** |
| Costly, from another | 5.6 (5.9) | 2.4 | 17.8 (18.4) | 7.9 | **1 of 3** |

On the kernel all twelve runs meet the target. Across the stream six **miss** it, at up to 2.5 times the quiet p99. Only traffic that fed the flooded actor was refused.

## Security

Quiet machine; `bench/round secure`, four runs a side. With TLS and tokens 54,587 (52,214) trades settle a second, and without them 54,180 (52,537).
The cost is lost in the noise, and well under the 10% allowed.

## Over time

Crowded machine, and not beside other builds.

| `bench/run` | Measured | Target | |
|---|---|---|---|
| `long-history` | With 20,000,000 deliveries behind it, a vat serves 1.45 (1.66) s after a restart, and 1.78 (1.88) s on a wiped node. With 2,000,000, 2.15 (2.60) and 1.34 (1.77) | 2 s; 10 s; no growth | Met, but for two restarts with the shorter history |
| `kernel-unreachable --rate 3000` | The backlog drained once and in order, in 23 (26) s. Survivors went from 843 to 952 (956) MiB over the two minutes. Others' p99 was 75 (106) ms against 58, with 298 (4,479) retries in 360,000 and a stall of about 10 s in each run | Bounded; others unharmed | **Unharmed is not shown** |
| `idle` | 1.8% (1.9%) of a core on the busiest node with the change in `bf00532`, and 2.5% (2.6%) without; nothing written. The kernels have little history to scrub | 2%; no writes | Met |
| `steady --rate 5000`, one run of 30 minutes | A node grew to 1,434 MiB while keys filled their 15 minutes, and then kept between 1,421 and 1,504: 0.6 MiB a minute by its slope. The usual second's p99 was 209 ms in the first third and 124 in the last, as other work came and went | Flat | Memory: met. **Waits: not shown** |
| `busy --seconds 8` | No election with 32,768 in flight | None | Met |
| `history-size --rate 15000 --seconds 40` | 245 (249) B a settlement, and 169 (183) more for landmarks. A crowded machine's batches are large, which flatters this | 300 B | Met, without landmarks |

## The kernel alone

`cargo run --release -p bench-kernel` at `96859f3` on a quiet machine, hashing included: a settlement takes 31.4 (31.5) µs on one warm kernel, and 43.4 (45.5) on 64 cold
ones, as a node meets them. An idle contract takes 160 B.

## Audits

From earlier: `bench/run replay`, `replay-vat` and `trace` at `32b62d8` on a quiet machine. One run, with 2,000,000 contracts on 12 kernels and 80,748,251 deliveries, not 100,000,000.
[The journal](explaining.md) has more.

| | Measured | Target |
|---|---|---|
| Replay, one core | 163,000 deliveries a second | 250,000: **missed** |
| Replay on 8, 16 and 32 cores | 1,153,000, 2,191,000 and 3,305,000 | Near-linear: met to 16 |
| One vat's 20,000,000 deliveries | 5.05 to 5.31 s, in three runs | 15 s |
| A trace, of twelve | 1.38 s at the median, 2.78 s at worst | 2 s: **missed** at worst |

## What stood in the way with nine deliveries

The two profiles are `perf record` of the nodes on the crowded machine. What is to be built next has only been reasoned about.

| Missed | What the measurements show | Tried | Next |
|---|---|---|---|
| Peak rate; Zipf | CPU. 134,000 a second on 32 cores allows about 220 µs a settlement, and 64 kernels take 480. At saturation 66% is in the threads that run kernels, 16% in the node's, 8% sockets, 6% archives and 4% the log. Guests are 13% of all, and no symbol but `memmove` (7%) and the system's switching (5%) has 3% | [Cheaper deliveries](delivery-cost.md), [actors as pages](cold-state.md), [three ways of threading](threads-and-wake-ups.md) | Fewer batches, as below; messages that borrow from their batch; a contract placed with one of its firms |
| The usual wait with 64 kernels | The cost goes with batches and not with trades: 5,000 requests a second keep 16 cores busy, and ten times as many keep 22 | Letting inputs gather for 2 and for 4 ms | Run all of a thread's kernels from one wake-up, on a beat, with one write and one packet for all |
| The worst second | At 5,000 a second the usual p99 is 20 ms, but for one burst of about 4 s. At twice the rate the burst comes in about half the time, which points to many kernels' checkpoints at once. That was not profiled | Each kernel takes its first checkpoint early by a share of its own | Let a node seal only one or two checkpoints at a time, at low priority |
| One client; 12 kernels | A hop takes 0.8 to 1 ms, where its sync and round trips take 0.35. It wakes five or six threads on each replica, and a lone settlement costs 9 ms of CPU. A tenth of Restate's wait is only 1.5 times the floor | [Running a batch while it is saved](running-ahead.md), kept; running the node's round in passing, which gave a tenth and hurt under load | When a node is nearly idle, one thread from socket to log to kernel |
| One hot actor | 30 µs of CPU a delivery on three nodes, sender included; 64% of it in the threads that run kernels. The top entry is the system clearing fresh pages, at 13%, and the two kernels wander over many threads | The same two rounds of work on the kernel; the second gained it nothing | Reuse a batch's large buffers; run a lane's messages without storing the actor between them |
| A flood's stream | A settlement makes five hops there, each behind a batch of the flood. The sender's crank of 250 messages cannot be cut short | [Four attempts](floods-and-neighbours.md), from 45 ms to 16 | Charge taking messages in to the batch's budget |
| A node's return | The worst second is the one in which [all its kernels go back at once](failover.md). Not profiled | Nothing aimed at it | Hand over one kernel at a time, and pace a follower's catching up |
| Clean overload | Admitted requests wait 3 s, though a leader sheds at 100 ms, so they queue before they reach it. Offered three times what it can do for 8 s, the cluster settles 30% less | [Rationing in the leader](overload.md), twice | Stamp each request as it is read, and refuse by its age |

Both sides of three larger choices were built and compared: [when to run a batch](running-ahead.md), [how to keep a waiting task](tasks-as-diffs-or-journals.md),
and [how to encode values](encoding.md).

## Before events, the index and keys on disk

Three alternating runs of `--quick` builds on one quiet machine of 32 cores.

| | `c45a34cd` | `3f95ea55` | Ratio of medians | Target |
|---|---|---|---|---|
| `saturate-wide --seconds 12`: thousands settled a second | 76, 86, 93 | 142, 151, 146 | 1.7 | 3.5, missed |
| The same: µs of CPU a settlement | 378, 341, 316 | 184, 182, 185 | 0.54 | 0.25, missed |
| The same: the generator's µs a request | 19.8, 17.9, 17.4 | 11.1, 10.7, 11.3 | 0.62 | 0.33, missed |
| `saturate-wide --protocol nine --seconds 8`: thousands a second | 23, 28, 27 | 46, 48, 46 | 1.7 | 3, missed |
| `hot-actor`: thousands of deliveries a second | 109, 118, 130 | 170, 180, 181 | 1.5 | 3, missed |
| `replay --count 2000000`: thousands of deliveries a second of CPU | 43, 45, 41 | 67, 62, 71 | 1.6 | 4, missed |
| `bench-kernel node --settlements 300000 --contracts 500000`: µs a settlement | 71, 68, 70 | 35, 34, 35 | 0.50 | 0.2, missed |
| `single`: p50 in ms | 2.7, 2.4, 2.4 | 2.3, 2.3, 2.5 | 0.96 | No worse |
| `relay`: p50 in ms | 18.7, 18.0, 18.0 | 16.5, 16.8, 16.9 | 0.93 | No worse |

## The kernel alone, as given at `222e0743`

    cargo run --release -p bench-kernel

These are the CPU time of one thread inside `Kernel::run`, with hashing, keys and change tracking, and every answer checked. They were taken on a
shared AMD EPYC that was heavily overloaded, so an idle one is quicker.

| | A delivery | A settlement |
|---|---|---|
| `small`: 1,000 actors on one kernel | 1.8 to 2.3 us | 9 to 12 us, and 89,000 instructions |
| `node --contracts 200000 --warm-up 200000 --settlements 300000`: 64 kernels in turn | 4.2 to 4.8 us | 21 to 24 us |
| `node --contracts 200000 --settlements 100000 --app tidewater-nine`, of nine deliveries | 4.3 to 5.9 us | 39 to 53 us |
| `hot-actor`: a one-way notice to one actor, sending included | 1.9 to 2.6 us | |

A settlement's event is not in these figures. With it `small` takes 93,000 instructions and 86,000 fuel, so `BATCH_FUEL` is about 90 of them. An idle contract takes about 160 B.
[The journal](kernel-second-design.md) has the profile, and the figures of `bench-kernel scales` for large rows, maps and joins. `bench/kernel/tests/budget.rs` fails if a settlement's fuel or instructions rise by a tenth. It needs Valgrind.
`bench-kernel surge` holds each kernel to a budget of fuel, and shows how cold starts, stalls, thin funds and moving firms load a hot firm's kernel. Its figures are the same on any machine.

## Forty small machines, at `6923373c`

An eighth of Tidewater's cluster, with an eighth of its firms and of its peak: 8 kernels of five replicas on 40 virtual machines of two cores, with TLS, tokens and default flags.
`6923373c`, built with `--quick`, was driven by `bench/fleet` from two more machines. One run each. No request was refused or given up, and every answer was right. [The reports](../bench/results/rehearsal.jsonl) have each second.

| Load | Seconds | p50 ms | p99 ms | Seconds with a p99 over 50 ms | Target for the p99 |
|---|---|---|---|---|---|
| 18,750 requests a second, clearing skew, from a cold start | 180 | 13 | 46 | 26 | 35, missed |
| The same rate, uniform trades | 30 | 26 | 77 | 29 | 100 |
| Moving firms | 30 | 16 | 43 | 2 | 100 |
| Plain ids | 30 | 25 | 60 | 27 | 100 |
| Thin funding | 30 | 26 | 72 | 30 | 100 |
| 56,250 requests a second | 30 | 15 | 65 | 26 | 50, missed |

## The cost of a settlement, at `e382340b`

`c45a34cd` against `e382340b`, both built with `--quick`, in three alternating runs on one quiet machine of 32 cores. Each was driven by its own `bench/run`, on three nodes. Every answer was right.
Only the later build emits an event for each settlement, and indexes its key.

| | `c45a34cd` | `e382340b` | Ratio of medians | Target |
|---|---|---|---|---|
| `saturate-wide --seconds 12`: thousands settled a second | 84, 81, 81 | 130, 152, 144 | 1.8 | 3.5, missed |
| The same: µs of CPU a settlement | 351, 363, 359 | 190, 172, 183 | 0.51 | 0.25, missed |
| `saturate-wide --protocol nine --seconds 8`: thousands a second | 26, 28, 28 | 47, 49, 50 | 1.8 | 3, missed |
| `hot-actor`: thousands of deliveries a second | 116, 97, 101 | 177, 188, 171 | 1.8 | 3, missed |
| `bench-kernel node --settlements 300000 --contracts 500000`: µs a settlement | 69, 70, 65 | 31, 29, 28 | 0.43 | 0.2, missed |
| `single`: p50 in ms | 2.7, 2.5, 2.9 | 2.6, 2.7, 2.9 | 0.99 | No worse |
| `relay`: p50 in ms | 20.5, 20.5, 17.9 | 18.9, 18.6, 19.8 | 0.92 | No worse |

## Forty small machines

An eighth of Tidewater's cluster, firms and peak: 8 kernels of five replicas on 40 virtual machines of two cores, with TLS, tokens and default flags, driven by `bench/fleet` from separate machines.
The machines' hosts take time from them, and their speeds differ by up to twice. A, B and C are [three successive quick builds](the-peak-on-small-machines.md#three-more-rehearsals), each on other machines, and each figure is one run.
Nothing was given up, and every answer was right. [The reports](../bench/results/forty-machines.jsonl) have each second.

| At 18,750 requests a second | A | B | C | Target |
|---|---|---|---|---|
| Clearing skew for 180 s, from a cold start: p99 ms | 31 | 28 | 33 | 35 |
| The same: seconds over 50 ms, after the first two | 5 | 2 | 5 | None, **missed** |
| Uniform trades, moving firms, plain ids, thin funding: p99 ms | | 40, 36, 43, 60 | | 100 |
| A leader loses power, and another is cut off: seconds over 50 ms | 1, 2 | 1, 1 | | 1 each, missed by A with a second of 50.4 |
| A leader and a follower are lost at once, and the follower returns empty: the same | | 1 | | 3 |
| Beside a flood of 500,000: the worst second's p99 ms | 58 | 49.5 | | 50, missed by A |
| A relay through all 8 kernels beside that: p50 ms | | 105 | | 200 through 12 |
| Three times the rate: p99 ms | 35 | 40 | | 50 |
| Saturation: thousands settled a second | 117 | | 112 | 125, missed |

![The three runs of 180 s](../docs/images/forty-machines.svg)

Most slow seconds come when [a host takes time from a leader](hops.md#the-slow-seconds). The busiest leader's two cores limit saturation.
