# One beat for all of a node's kernels

## The problem

Cost followed the number of batches: 5,000 requests a second kept 16 cores busy. Three rules decided when a batch was cut and how large it was: gathering,
pacing, and the stretching that couriers asked for. One of them switched the other two off, and a large cluster needed four flags. The defaults also
capped a kernel at four batches of 8 million fuel in flight, which is 1.3 billion a second when a batch takes 25 ms. The busiest kernel of `--skew moving` needed more.

## The rule

`beat.rs` replaces all three. A node measures how long its batches take to be saved, and from that, by Little's law, how many inputs are being saved at once.
With about one there is no beat. With more than two, its leaders cut together, every half of the time to save, but every 2 to 8 ms. A kernel may have
twelve batches in flight but only two that have yet to run, so a slow network needs no flag, and a busy kernel gets larger batches instead of a longer queue.

| Considered, and not built | Why not |
|---|---|
| Wait whenever another batch is in flight, as Nagle's rule does | On loopback a commit takes 1 ms, so the node would still make a thousand writes a second |
| Beats that agree between machines | It needs clocks that agree to a millisecond, and every replica on a machine would then want its cores at the same instant |
| Count inputs a second | The rate at which waiting pays depends on the disk and the network. A count of those in flight does not |

The rule for floods was kept as it was, inside the same type, since its neighbours must not wait longer.

## Measured

Every figure is one short run on separate machines, whose hosts are shared, so only neighbouring runs can be compared.

| Three nodes on one machine of 8 cores | Before (`3de5f8d`) | With the beat (`389672d`) |
|---|---|---|
| 5,000 requests a second on 64 kernels: cores, p50 | 5.3, 15 ms | 4.2, 7 ms |
| One client, p50 | 4.6 ms | 2.3 ms |

We cannot explain the second row by the beat, which a lone request does not meet. Another run of a later build gave 3.0 ms, so much of it may be the machine.

| 20 machines of 8 cores, 150,000 requests a second | p50, p99 in ms | Packets a second at the median machine |
|---|---|---|
| Clearing skew and skewed reads, before | 10.1, 40 | 20,500 |
| The same with the beat, and no couriers | 9.4, 42 | 15,500 |
| Uniform, with the beat and no couriers | 25, 48 | 16,800 |
| The same with couriers (`--packets 1000`) | 35, 72 | 13,500 |

So the beat saves a quarter of the packets. The trial had also gained a fifth of the p99, and we did not see that.

**The couriers are deleted,** with both of their buffers. They save a fifth of the packets and cost two fifths more latency. `389672d` has them beside the beat.
They were first kept for machines of two cores, where we did not measure them again. A trial there held the peak without them. What remains is that a stream goes through a follower
when its probes go unanswered, which is about 15 lines.

## Fewer hand-offs between threads

`ac4c6b1` has four ways behind switches, and [the summaries](../bench/results/hand-offs.jsonl) have the runs on 20 machines.

| | One client through 12 kernels, p50; the floor was 6.2 to 7.0 ms | Cores at 5,000 a second | At peak: cores of the node's and the sockets' threads; p50, p99 | |
|---|---|---|---|---|
| None | | 4.43 | 0.75, 0.73; 19 and 19, 86 and 68 | |
| One thread woken for each 500 µs of runs, and inputs do not wake the node between beats | 20.0, 19.6 | 4.34 | 0.72, 0.64; 16 and 15, 65 and 67 | **Kept** |
| Those, and the node runs as a task on the sockets' threads | 17.2, 16.5 | 3.91 | 0.64, 0.65; 16 and 19, 80 and 88 | Removed |
| Those two, and the node and the log spin for 600 µs before they sleep | 14.1, 13.8 | | | Removed |
| Those two, and a beat of at least 4 ms | | 3.64, at a p50 of 14 ms against 10 | 0.62; 17, 74 | Not chosen |

The task helps a lone client by a sixth, but both of its runs at peak had a worse p99, which is the job. Spinning nearly reaches twice the floor, but it keeps two cores
of each node busy for one client, and its p99 was no better.

**What stands in the way of a lone request.** A hop takes 0.9 ms where the floor is 0.29. Of that, 0.38 is the sync, which is slower than the floor's, since three nodes sync one disk at once
and the log's files are new. The rest is eight wake-ups in a row, where the floor has three.

**A find on the way.** Half of the kernels' time for a lone client was the scrub. It checked four values with every run, and in a kernel with few values one of them was the whole module.
It now has a quota for each second.

## A slow machine that leads

On one cluster no switch made a difference, and the p99 was 65 to 91 ms. The nodes' own timings showed why: two of 20 machines lost 3 of their 8 cores to their hosts. Their
batches took 12 and 22 ms to be saved where the others' took 4 to 6, and they went on leading. The rule that should have moved those leaders averaged the last 32 writes, which
at peak is 6 ms, and wanted that to stay high for 3.2 s without a break. It also could not see a stall, since a stalled machine makes no writes.

Each write now counts for as long as it took, in windows of 200 ms, and the lag is the median of five windows. On the next cluster the machine that lost 3.2 cores gave up its three kernels at once, and
led a twentieth as many inputs as the median machine. But that cluster's p99 only went from 77 to 74 ms, because 16 of its 20 machines lost over 0.4 cores, and even the best took 7 ms to save a batch.
**So the rule is shown to move leaders, and not yet to lower the p99.**

## Wrong guesses

- That wake-ups were most of a small batch's cost. The two ways that were kept gained 2% at light load. Two fifths of that load's CPU is in the threads that run kernels, which meet cold state and code with every batch.
- That the first story of a cut link tested anything. It passed with the relay switched off, because both firms were on one kernel. It now shows where they are.
