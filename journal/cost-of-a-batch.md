# What a batch costs outside the kernel

## The problem

Consensus, the gate, routing and peers took about 40 µs a settlement over three nodes, of the 80 that a whole settlement may take. Much of it is paid for each batch, whatever is in it.
At 8,000 requests a second on 64 kernels there were two batches a settlement, and the nodes' own threads spent 110 µs on each.

**The roofline.** A batch needs four messages, three log entries and three hashes compared, and a beat shares its system calls among all of a node's kernels. That is a few microseconds.
We are far from it. The profile is flat, and mostly first touches of memory: a replica's state is spread over dozens of allocations, and the kernels' threads empty the caches in between.

| Of the node's thread at saturation, before these changes | |
|---|---|
| Polls and Raft, for each batch | 35% |
| Sending, sleeping and waking other threads | 27% |
| The door and the intake, for each request | 22% |
| Streams, for each packet | 10% |

## What was changed

All figures are from eight cores of a very busy machine, where one run differs from the next by 15%. So they give only a direction.
`saturate-wide --skew uniform --kernels 12 --in-flight 512`, three runs of each in turn, one build with switches:

| | Thousands settled a second | The node's thread, µs a settlement | Peers' threads | Rounds a second | p99 ms |
|---|---|---|---|---|---|
| Neither | 18.5, 16.3, 16.1 | 45, 48, 49 | 13, 13, 15 | 8,700, 6,600, 8,100 | 63, 67, 67 |
| Followers on standby | 17.5, 18.7, 17.6 | 45, 43, 45 | 13, 11, 13 | 8,100, 8,500, 7,700 | 67, 54, 59 |
| That, and a rest of an eighth of a beat between rounds | 17.6, 18.0, 19.6 | 39, 42, 40 | 10, 11, 10 | 6,000, 5,900, 5,800 | 62, 55, 49 |

| Other change | Gain by itself |
|---|---|
| An input that joins others in the queue causes no poll, and a poll asks first whether it could cut a batch. Clocks, absences and successors are looked at only when needed | Not measured apart. Every packet used to bring a whole poll of its leader |
| A group's small maps lie inside its replica, replicas are found by index, the log remembers its last term, and the two largest messages are boxed | Not measured apart |
| Batches stand in for two heartbeats in three | Not measured apart |
| Those three together, on 1,024 kernels at 8,000 requests a second | The node's thread: 110 µs a batch before, 78 after. One run each |
| A rest of a quarter of a beat | Half of the rounds, and a tenth less of the node's thread. Not chosen: it adds over a millisecond to each hop |

**Standby gained less than the 19% of kernel time that a trial had shown,** where followers always ran eight batches. Here the kernels' threads took 145 to 151 µs without it and 138 to 148 with it.
It is at work: three replicas made 1.6 runs for each batch, reads included. But these batches have four or five requests each, so the cost of a request still outweighs that of a run.

## Not built

| Option | Why not |
|---|---|
| Send a spare follower its entries late too | It would save its writes and half of the leader's packets. But confirmed batches would then lie on a bare majority of disks for up to 50 ms, so a vouch would lose more |
| The node's thread reads the sockets itself | It saves one wake-up in each hop. A socket serves all shards, so they would hand messages to each other instead |
| Our own Raft, with a replica's state in one allocation | It is the way to the roofline, and gives up raft-rs's proven log |

## 1,024 kernels

An idle replica took 5.4 MiB. We had blamed the counters that each stream keeps for every kernel, but those are sent only once a stream has been busy.

| Cause | MiB | Now |
|---|---|---|
| The batch that installed the module, whose buffer had doubled to make room for its checksum | 3.2 | An exact copy. It stays in the log until the second checkpoint |
| The kernel's own copy of the module | 1.6 | One for the process |
| A stream and two lists of recent messages for every other kernel | 0.7 | Made when first used |

With a module that has meanwhile shrunk to 0.4 MiB, `many-kernels` gives **0.52 MiB** an idle replica. A larger module, or each further deploy, adds its size until the log is cut. A checkpoint
when a kernel falls quiet would end that, and was not built.

The p99 is not yet within three times that of 64 kernels. In one run on eight cores it was 12 times, and had been 256 before the kernel's own escrow. With uniform skew too, three nodes filled those cores: each hop is a batch
of its own, 22,000 a second, at about 80 µs in the nodes' threads and 90 in the kernels'.
A stream that is busy still keeps a counter for every kernel, 16 KiB at this size.
