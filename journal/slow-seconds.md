# Slow seconds: checkpoints that fell together

**Problem.** Under a steady load, a few seconds in every ten or twenty had a p99 that was ten to thirty times the usual.

## Finding the cause

Temporary probes recorded the start, the duration and the CPU time of every archive order, file operation, log sync and purge, and of every slow run and
round. They were lined up with each second's p99. Three nodes shared one machine and one disk, with 64 kernels, 2,000,000 contracts and 90,000 requests a second.

| Seconds | p99 | Seals | Merges | Archives' CPU | Files written | Slowest log sync |
|---|---|---|---|---|---|---|
| 0 to 4 | 35 to 43 ms | 0 | 0 | 0.01 cores | 0 | 10 ms |
| 10 to 13 | 244 to 860 ms | 138 | 145 | 5.6 to 10.2 cores | 145 to 466 MB/s | 239 ms |
| 16 to 27 | 28 to 32 ms | 0 | 0 | under 0.2 cores | 0 | 24 ms |
| 34 to 36 | 46 to 58 ms | 87 | 0 | 3.3 to 5.3 cores | 104 to 138 MB/s | 16 ms |

Averaged over the run, the archives needed 1.4 cores and 45 MB/s. Three things bunched that work.

1. **The stagger did not last.** Each kernel took only its first checkpoint early. After the contracts were opened, most kernels took their next within five
   seconds, of an interval of 23. Probably this is because opening reaches another of the three limits than trading does, so all kernels began trading with
   almost nothing counted towards the limit that then mattered.
2. **All kernels merged at the same checkpoint**, since the rule for merging looked only at sizes, which are alike.
3. **Nothing bounded the work at one moment** but the number of threads, which was eight a node.

## Options

| Option | Verdict |
|---|---|
| Each checkpoint gets its own limit, from 0.5 to 1.5 of the usual | Chosen. It recovers from any alignment, needs no coordination, and keeps the mean, and so the size of segments |
| Derive that limit by one multiplication | The limits then fell into short cycles, and a test of the mean interval failed. It takes a real mixing function |
| Carry each kernel's offset from checkpoint to checkpoint | Not built. It would fail like the first stagger when another limit takes over |
| Give each kernel a slot on the clock | Not built. It is more even, but a common period means up to twice as many checkpoints |
| One job at a time on a node, and more as they wait | Chosen. The wait follows each kernel's own interval, so a flooded kernel does not queue behind a long merge |
| Bounds for merging that differ by kernel | Chosen. Replicas still cut the same pieces |
| Take over a piece that no other layer touches | Chosen. Pages of keys are now numbered high byte first, so that they do not interleave. The piece is still read and checked |
| Merge a piece at a time, between other orders | Not built. A replica's manifests and landmarks would depend on timing, and 64 merges under way would each hold a piece of every layer. The longest merge took 0.3 s |
| Write and sync files in parts of 256 or 512 KiB | Not kept. In a trial on a busy machine, the p99 of syncs beside whole files was 2.9 and 4.4 ms, and beside parts 0.9 to 4.2 ms. That is within the noise |
| A lower zstd level for segments | Not kept. Levels 2 and 1 are 1.5 and 2 times as fast as level 3, and make the history 4% and 12% larger |
| One replica compresses a segment for all | Not built. Unpacking is 4.6 times as fast as packing, but packing segments is an eighth to a third of the archives' CPU, and they use 8 to 12% of a node's. That would save 1 to 2%, and send every segment twice |

## Result

Alternating runs on a quiet machine of 32 cores, with the probes in both builds, and before batches were cut on one beat:
`bench/run peak --rate 100000 --seconds 60 --dev-flags='--key-window-ms 40000'`. The machine was nearly saturated, and keys expired in the last third.

| | Before | After |
|---|---|---|
| Worst second's p99 | 1,942; 2,327; 18,874 ms | 110; 137; 154 ms |
| p99 of the run | 762; 881; 18,481 ms | 74; 99; 109 ms |
| Archives' CPU in their busiest second | 14.3 to 15.2 cores | 5.9 to 6.2 cores |
| Archives' CPU in all | 201 and 205 s | 164 to 166 s |
| Pieces written | 2,025 and 2,109 MB | 1,221 to 1,287 MB |
| Memory of the largest node | 3,116 to 3,176 MiB | 2,904 to 3,019 MiB |

The first run before the change fell behind and never caught up, so its totals are left out. The totals flatter the change: a minute held three rounds of
checkpoints before, and about two and a half after. The changes were not measured apart. No second stood out where keys began to expire.

On a shared machine, `bench/run steady --key-window-ms 60000 --seconds 420` held 1,259 MiB after three minutes and 1,287 MiB after seven, with a peak of 1,334.

## What is left

- The p99 still follows the archives' CPU when the machine is nearly full. The busiest seconds come 20 to 27 s after the load begins, where the late first
  checkpoints meet the early second ones.
- The node's thread has hundreds of rounds a second that take over 3 ms and use under 1 ms of CPU, with or without checkpoints. It seems to wait for a core.
- In most seconds some run takes 10 to 17 ms of CPU, also with no checkpoint near. The cause was not found.
- A long interval can leave entries in the log's oldest files, which raft-engine then moves. That took 0.5 to 0.8 s on its own thread, once a node in each run,
  and did not happen before. Its effect on the p99 could not be told from that of the checkpoints.
- One kernel may have half as much again to replay after a restart, though a node's kernels together have about the same. Restarts were not timed.
- A merge of a very large state still holds that kernel's archive throughout.

A kernel whose archive is three checkpoints behind stops. On its way from two to three, its leader now leaves longer and longer pauses between batches, up to 400 ms.
Taking fewer requests into each batch was considered instead, but at 500 batches a second even one request each would hardly slow a kernel at peak.
