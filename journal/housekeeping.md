# Housekeeping: what checkpoints, history and the log cost

**Problem.** Archives took 27 µs a settlement over three nodes and the log 14, where about 10 are wanted for both. In long runs the log wrote its entries again and again. On small machines each
checkpoint, and each upload of a tail, made a slow second. A node took 22 s to return.

All figures are single runs of quick builds on a machine that was overloaded by other work, so times drift by a fifth. Shares of one profile can be trusted more.

## The roofline

By estimate, a settlement leaves about 260 bytes of log, a key of 27 bytes and about one changed record on each replica. Each replica must do this much with the present formats:

| Work | Rate on this machine | µs a replica |
|---|---|---|
| Compress the batches for the history, with zstd 3 | 200 MB/s | 1.3 |
| Take a record out of the root and put it in: twice 2 KiB of BLAKE3's output | 0.4 µs each | 0.8 |
| Compress the records, and once more in merges | 300 MB/s | 0.5 |
| Digest the batches, name the pieces, write the files | | 0.6 |
| **The archive** | | **3.2, or 10 over three nodes** |

The log's cost is by the sync, and a saturated node makes 230 to 370 a second for about 0.08 of a core. That is 6 µs a settlement at 40,000 a second, and would be 2 at 120,000.
So the target of 10 for both cannot be met while every replica compresses its own history.

## CPU: `saturate-wide --seconds 60`, profiled with `perf` for 45 s

| Change | Gain by itself |
|---|---|
| Records are lent from their piece and sorted as offsets, with no reference counts. Batches go straight into the compressor. Files are allocated once, and a piece is hashed once | None that could be measured: the archive's share was 9.6% before and 10.3% after, with the next row in it. Copying was 0.7% on both sides. It is kept for the memory that it saves |
| A zstd window of 16 MiB, to cover a whole segment | **Lost.** The size was the same to four digits, and finding matches rose from 1.5% to 2.0% of all CPU |
| BLAKE3 is given the long part first, so that it hashes chunks side by side | Its serial path fell from 1.0% to 0.6% |
| zstd's `fast` strategy with a larger table, on real segments | **Not kept.** With 2^17 entries it was 1 to 3% larger and 1.05 to 1.8 times as fast; with 2^18 it was no larger and no faster |
| AES in counter mode for the root | Not built. By cycle counts it is no quicker than BLAKE3's 16 lanes |
| A least time between syncs | Not built. Under load they are already 3 ms apart |

With the kernel and the escrow of `c6050798`, a settlement took 145 µs in all: 13 in the archives and 6 in the log. Before these changes, and with the earlier kernel, it was 170, 16 and 6. **The target is missed,** and little of that difference is owed to this work.

`history-size --rate 15000 --seconds 30` gave 132 bytes a settlement at that commit, against 101 at `c45a34cd`. The same batches pack to the same size as before, so the batches have grown.

I expected copies and page faults to be most of the cost. The faults that the profile charges to the archive are mostly the process's growth in its first minute, which falls on whichever thread allocates large blocks.

Two designs remain. One replica could compress a segment and send it to the others, who would only unpack and compare it, for about 2 µs less. Checkpoints half as often would save about 3 µs,
since the same contracts change again, but double the log in memory and the time to replay it.

## The log's rewriting

A replica keeps between one and two checkpoints' worth of entries, up to 24 MiB, and the files were purged at 12 MiB a replica. So the oldest file was always wanted by somebody, and raft-engine moved what was about to be cut.
`a_steady_load_is_seldom_written_twice` writes for 16 uneven kernels at a 256th of the real sizes:

| A purge begins at | Written twice | Files at most |
|---|---|---|
| 12 MiB a replica, as before | 33% | 37 |
| 20; 32 MiB a replica | 23%; 8% | 43; 51 |
| 2.5 times the live entries | 3% | 61 |
| **3 times the live entries** | **1%** | **68** |

The ratio also holds for a node that started with no replica, for larger checkpoints, and for an archive that lags. The price is nearly twice the disk for the log, all of which a start reads.

## Slow seconds on small machines

In the rig a leader uses 90% of its quarter of a core at half of saturation, so any further work shows. A lower priority does not help under a quota. So long work now reports its progress, and a job that is alone rests
24 times as long as it works, and less as its time runs out.

Each thread's CPU was read every second beside the p99, with 8 kernels and 2,500 requests a second. That showed two causes. Every five seconds a tail's upload took up to 65 ms, mostly to merge parts.
Parts now merge in base eight, are packed with zstd 1, and are unpacked once by each replica and not at every check. And a checkpoint took 450 ms, which is more than its two jobs can spread thinly over 3 s each.

| Build, on `small-archive --rate 2500`, cut to 75 s | Seconds over 60 ms | Worst p99 | Elections |
|---|---|---|---|
| Before | 23 | 185 ms | 1 |
| With the rests | 23 | 217 ms | 0 |
| With the tail's changes too, and a later kernel that takes checkpoints earlier in the run | 22 | 233 ms, at the first upload; 133 ms after that | 0 |

**This target is missed too,** and the rests have not been shown to gain by themselves. Seconds with only a checkpoint in them were mostly under 60 ms, and the slow ones had an upload as well. The uploads took 1.1% of the CPU in the first two rows.
Spreading a checkpoint over a third of its interval would halve its share, but a restart would then replay up to twice as much, and a follower would have to learn which checkpoints a stopping node waits for.

A checkpoint still stops its kernel for 1 to 3 ms to copy the changed pages. Beside a usual p99 of 30 ms that did not show.

## A node returns

With 64 replicas and 2,000,000 contracts, a node that was killed at saturation was ready in 22 s, after 71 s of CPU. Of that, 70% was replaying the log, 17% the archives, and under 1% opening the log. So the kernel's speed decides.
Checkpoints were loaded on only a quarter of the cores, while the others had nothing to run, and are now loaded on all.

With the kernel of `c6050798` that node was ready in 18 s, after 49 s of CPU. In the rig, with 62,500 contracts a kernel, `small-node-returns` gave 4.1 s where 3 are wanted.
What remains is to replay less: `--checkpoint-fuel` bounds one kernel's replay, and nothing bounds a node's.

## A second attempt

These are single runs on a machine with a load average of 30 to 90. Waits could not be compared there, so only CPU is given. **None of the three targets has been shown to be met.**

**Checkpoints four times as often** (`--checkpoint-bytes 2097152`) brought `small-node-returns` from 6.0 s to 3.9 s, with 8 kernels, 500,000 contracts and 6,000 requests a second. But in `peak` with 16 kernels the archives' CPU rose from 26 to 42 µs a settlement,
and the pieces on disk from 75 to 227 MB. That was not kept. A returning replica could instead fetch a checkpoint that its peers took when it left. That was not built, since they would all seal during the failover.

**A steady budget.** A job's rests used to shrink to nothing within 3 s, and ended whenever a second job waited. So most of a large checkpoint ran at full speed. In the rig, at 1,500 requests a second for each kernel, the archive
took 18 ms of a node's 250 in the average second, and 175 in the worst. Now a job's share follows what the node's checkpoints have needed on average.

| Change | Result |
|---|---|
| Three times the mean | The worst second had 129 ms, and the average 24. That is still more than a leader can spare |
| **One and a half times,** and at least a tenth of every core but the first | Kept, but not measured in the rig. On a machine of one core or less, a checkpoint now takes up to two thirds of its interval, so a restart after a crash replays more |
| Rests of under 8 ms are saved up | With a rest after every step the archives took 35 µs a settlement, and with this 31. `8df1a4d7` took 33, in the same minute on the same cores |

So [taking the keys out of the layers](keys-on-disk.md) gained little CPU. Of the archives' profile, compressing the history is now about 30%, the root 10%, the history's digest 8%, and sorting and comparing actors' pages 10%.
