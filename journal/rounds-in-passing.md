# Rounds in passing, and what else is outside the kernel

**Problem.** On 320 machines of two cores, a follower gets 250 batches a second and spends 0.32 cores on them, of which its kernel has 0.14. Its host takes 0.2 to 0.3 more, presumably in part for waking its cores.
On one machine, `saturate-wide` spends a third of its CPU outside the kernels, and the aim was to halve all of it.

All figures are single runs of quick builds, on 32 cores whose load was 25 to 130 unless said. Counts are sound there, and times are not. "Before" is `1b38cdb1`.

## A lightly loaded node

With one kernel on five nodes and a quiet machine, half of the time of the node's, the log's and the sockets' threads went into waking and being woken.
Every event came to one thread, which woke the node's thread, which woke a third. A follower needs one wake-up for the packet, one for the log, one for the kernel, and those of its sync.

| Design | |
|---|---|
| The node runs as a task on the sockets' thread | [Lost before](the-beat.md#fewer-hand-offs-between-threads), under load |
| Whoever posts to an idle node does its round, always | [Lost before](threads-and-wake-ups.md): under load it kept the log and the sockets from their own work |
| **The same, only while rounds take under 40% of the time** | Kept (`server/src/runtime/shared_worker.rs`). The time is the wall clock's, so a machine on which a round often loses its core goes back to the node's own thread |

Four things had to be right, and two of them were wrong at first.

- **The node's thread must sleep on while others move its deadline.** It sleeps on a timer descriptor (`bell.rs`). A lone run needs no deadline at all, since nothing can wait behind it.
- **Nobody is woken while a round is under way.** At first, mail that came during a round woke the node's thread. A short run ends during the round that began it, so a lone client still woke it 30 times a settlement. It is now 3 or 4.
- **Sockets that are ready together share a round,** because the task yields first. But among several threads, a task that yields wakes another: peers' threads woke 32 times a settlement with two threads, and 15 with one. So only a lone thread yields.
- A kernel's thread that begins the next run in its round takes it itself, and wakes no other. After a run of 2 ms or more it leaves the round to the node's thread, or a full kernel would stand still for it.

A node's wait for a core is now that of whichever thread of its priority has waited longest, since its own thread seldom asks for one.

`bench/run small-packets --kernels 4 --generators 2`, with its data on a disk, has the peak's rate for each kernel. A switch is any time that a thread got a core, by `/proc`. Thousandths of a core follow each count.

| A second | Node | Peers | Log | Kernel | HTTP | All |
|---|---|---|---|---|---|---|
| A follower, before | 932; 28 | 746; 30 | 1,143; 38 | 690; 66 | | 3,542; 167 |
| After | 21; 1 | 505; 41 | 963; 47 | 756; 74 | | **2,277**; 167 |
| A leader, before | 1,903; 82 | 1,287; 40 | 1,109; 40 | 768; 72 | 613; 42 | 5,706; 277 |
| After | 414; 30 | 686; 64 | 992; 48 | 758; 83 | 603; 45 | **3,482**; 272 |

Packets were the same, and p50 was 10.5 and 10.3 ms. **So over a third of the switches are gone, and no gain in CPU is shown:** no core of that machine was ever idle. A lone client's settlement went from 130 switches to 92, and from 118 to 65 with one thread for sockets, as small machines have.

| Both builds at once, with data in memory. Only the later one is incremental, which makes it slower | Before | After |
|---|---|---|
| `single`, p50 in ms | 1.54, 1.52, 1.94, 2.13 | 1.58, 1.57, 1.86, 2.06 |
| `relay`, p50 in ms | 11.0, 14.3 | 9.3, 15.0 |
| `hot-actor`, thousands a second | 121 | 112, presumably from the build, or since long runs still did their own rounds |

In `small-slow-cpu`, a leader with a tenth of its CPU lost the lead after 2.2 s. The rule for long runs came after all these runs.

## A client's packets

The Rust client let lines gather until they were a sixteenth of those unanswered, for at most a quarter of a quick answer's time. Refusals counted as quick answers, so the limit was shortest, 3 ms, just when a node was overloaded.
They no longer count, and the part grows to a quarter as the time in the node's queue goes from 16 to 64 ms (`client/src/gathering.rs`). The door writes about once for each read, so its packets should follow.

| A line each millisecond, half of them refused at once; the rest answered in | Writes a second, in simulated time |
|---|---|
| 20 ms | 1,000 |
| 100 ms, because the node is far | Over 300 |
| 100 ms, of which 95 in its queue | Under 90. By arithmetic, over 300 before |

It was not measured on separate machines. The peak's packets stay: each of eight clients writes to a leader 156 times a second, which is less often than it cuts batches, so fewer would be a longer wait.
A client of few nodes writes more often, and every second write in a row draws a bare ACK. To hold it to the beat would add about 1.2 ms to each request, and save about 0.5 for each batch. That is arithmetic, and it was not built.

## Saturation

`saturate-wide --seconds 20` before, on a quiet machine: 207,000 settled a second, at 125 µs, with 27.4 of 32 cores in use. No thread was full: each node had three shards and 0.95 cores for them.

| Threads | µs | Waking and being woken | The largest parts |
|---|---|---|---|
| Kernels | 84.6 | | |
| Node | 13.7 | 13% | Copies 11%, which have over twenty callers and are first touches of cold memory. No function of ours has 2.5% |
| Archives | 9.2 | 3% | zstd 36%, fresh memory 11%, hashes and the root 14% |
| HTTP | 5.2 | 19% | JSON, about a fifth |
| Index, with its store | 6.1 | 3% | zstd 46% |
| Log | 3.1 | 21% | The system, two thirds in all |
| Peers | 2.7 | 22% | |
| Mapping memory ahead | 0.8 | | |

**This was not made cheaper.** We found no step that could go. `627c58c1` spent 25.6 µs outside its kernels where `1b38cdb1` spent 25.2, in one pair with larger batches, so the fixes between them added nothing here.
TLS and tokens are 3 µs a settlement in one pair of `secure`, and under 1 by its profile.

| Tried, or measured and left | |
|---|---|
| LZ4 for the index's pages | On 45 MB of real pages it takes 76 ms against 150, and they grow by 16%. That is 1.4 µs, for a second codec and 13 GB more a day in each copy. zstd's levels -3 and -5 take 120 and 105 ms, and add 15 and 27% |
| Free memory goes back to the system ten times later | Clearing pages kept its share. It is the heap's growth, to 2 GB a node, and not churn |
| `O_DSYNC` or `O_DIRECT` for the log | A sync of 3 KB takes 126 to 143 µs of CPU and three sleeps, whichever way. On ext4 with no journal, those are presumably the data, the inode and the flush |

## Wrong guesses

- That a third fewer wake-ups would show as CPU on a crowded machine. A core that is not idle is cheap to wake, and a round on another thread meets colder caches.
- That faults on huge pages made a small node slow. Each stops its thread for 4 to 8 ms, and they were a sixth of the CPU while a market opened. But in steady trading a node's busy threads meet about one in seven seconds.
- That checkpoints raised the p99 on 320 machines from 57 to 75 ms after twelve seconds. It follows the time that hosts took, which went from 0.26 to 0.34 cores.

## What stands in the way

- The node's, the log's and the peers' 19.5 µs are largely paid for each batch, and a kernel's batch has about a dozen requests at saturation. A longer beat while the kernels' threads are full is the next thing to try. It needs a quiet machine, since it trades the wait against CPU.
- Every replica packs the same history, and two pack the same index: about 6 µs together.
