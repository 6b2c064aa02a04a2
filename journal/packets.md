# The packets of a leader on a small machine

## The problem

On 320 machines of two cores, a leader of `c45a34cd` sent and received 4,000 to 10,000 packets a second each way. Its machine was full while its kernel used a fifth of a core.

**What a packet costs there.** Every packet passes through a tunnel that runs on the machine's own cores. We took the 45 nodes that those runs' summaries describe, and fitted a line to the CPU that was neither
ours nor stolen. It gave 36 µs a packet in either direction, or 47 in the light run, on top of 0.35 to 0.4 cores. With our own system calls and wake-ups we reckon about 75 µs. So a leader can afford about 8,000 in all.

## The roofline

At the peak a kernel gets 2,340 requests a second from six clients. A quarter of the trades cross to one of 63 other kernels, so a pair of kernels exchanges 17 messages a second each way.
These figures are arithmetic, for a beat of 4 ms, in and out together:

| A leader needs | At least | At the peak | At three times that |
|---|---|---|---|
| For a commit | One packet to each of two followers, and one back with both the acknowledgement and the hash | 1,000 | 1,000 |
| For the two spare followers | The same every few batches | 250 | 250 |
| For streams, sent directly | A request, a reply, and about one acknowledgement from TCP | 3,000 | 7,500 |
| The same through its spare followers | One packet a batch to each and one back, in place of the 250 | 1,000 | 1,000 |
| For clients | One read and one write for each turn that a client gives its link | 1,900 | 3,750, from twelve threads |

## What was cut

`bench/run small-packets` counts each node's TCP segments, by whom they were exchanged with. Here it ran four kernels of five replicas at the peak's rate for each, with a round trip of 2 ms, on eight cores of a
busy machine. These are single runs, and give a leader's packets a second:

| | Group: in, out, bare ACKs | Clients | Other leaders | All |
|---|---|---|---|---|
| `8df1a4d7` | 1,644, 1,598, 906 | 932, 1,121, 522 | 516, 517, 289 | 8,046 |
| Standby followers get a packet every four beats; answers keep the mean gap of the lines | 1,777, 1,136, 732 | 933, 946, 400 | 549, 549, 316 | 7,337 |
| Also: an acknowledgement waits for its hash; answers leave once for each read | 918, 1,018, 291 | 932, 974, 342 | 523, 522, 301 | 5,821 |

The changes of a row bear on different columns, so each one's own gain can be read off. The largest was a surprise: a follower whose sync ended before its run sent two packets a batch, and every second one in a row draws a bare ACK.
A follower went from 1,115 packets to 635. The nodes' own CPU hardly changed on this rig, where the delay line pays for packets.

Three more cuts need many kernels to show, and were only reckoned: bare acks that wait twice as long (about 500 packets a second), no pings on connections that carry only streams (500), and seeds that are no longer
called with a fresh TLS handshake 85 times a second (1,200 on each seed).

## Three designs for streams

Twelve kernels of five replicas, uniform trades at 5,000 a second, a round trip of 8 ms, one run each. The designs were forced on, in the commit "Save packets where threads contend for cores", which has switches for them.

| | A leader's packets | Of those, with other kernels | A follower's | p50, p99 ms |
|---|---|---|---|---|
| `8df1a4d7` | 4,057 | 1,616 | 544 | 74, 105 |
| Direct, with the cuts above | 3,214 | 1,494 | 307 | 64, 92 |
| Streams on a beat four times as long | 2,575 | 882 | 302 | 87, 123 |
| Spare followers carry the streams | 2,508 | 113 | 842 | 95, 123 |

With eleven peers the last two are level. **We kept the carriers,** because their cost to a leader does not grow with its peers. Among 63, at three times the peak, a beat of 16 ms would still leave 2,200 of 2,900 packets.
That is arithmetic: the rig did not get 320 nodes trading on eight cores. Both cost latency, so a leader takes carriers only when it is short of cores and has over eight packets a batch.
That rule is what the [couriers](the-beat.md) lacked: they also ran where every follower led a kernel too, and so had nothing to spare.

The third design is more kernels, so that every machine leads. It needs no code, and lost below.

## On 40 machines

Eight kernels of five replicas on machines of two cores, with TLS and tokens, at the peak's rate for each kernel and at three times that. Single runs of 10 to 13 s. Processors differ between such machines, and speeds between runs.

| | p99 ms at the peak's rate | At three times | Cores used at the first |
|---|---|---|---|
| The cuts above, with a beat of 2 ms | 45 | 62 | 26 |
| No standby | 54 | 64 | 32 |
| **A beat of 4 ms** | 43 | 52 | 21 |
| Carriers from two packets a batch | 47 | 65 | 29 |
| 40 kernels | 56 | 67 | 46 |

The targets are 35 and 50 ms, so both were missed. A beat of 4 ms is now the least for a contended node.

## How the bottleneck moved

1. **Packets.** A leader now has 2,300 each way at the peak's rate, and 3,000 at three times that, with seven peers.
2. **Time that hosts take.** A few machines lost 0.4 to 0.9 of their two cores, and went on leading. The worst took 8.1 ms to save a batch where most took 3.3 to 5.3. The rule for [slow leaders](slow-leaders.md) saw neither a slow disk nor half of the CPU gone.
   Counting stolen time for who leads and who goes on standby was tried, [and lost](the-peak-on-small-machines.md#leads-that-flee-from-stolen-time). All nodes now stay connected, and not only to preferred leaders.
3. **Reads of split firms,** which fence every kernel, about once a second. One pair of runs had a p99 of 48 ms without reads and 57 with. The home now adds up the branches in one walk, which took a read of 64 branches from 9.5 to 6.7 ms more than one of `cash`.
   The next step is to lift the fences once the home's state is fixed, before its view runs.

An idle cluster is as quick as it was. In two pairs on a busy machine, `single` had a p50 of 2.8 and 2.7 ms before and 3.1 and 2.3 after, and `relay` 22 and 15 ms before and 26 and 14 after.

On 35 nodes of the rig, in one run each, a leader's death left its kernel silent for 43 ms and made no second slow. Cutting one off left it silent for 362 ms, and with its return made two seconds slow.

## The node's own thread

It takes 16% of the CPU at saturation, and its profile is flat: 12% sleeping and waking, 9% sending, 8% freeing what kernels' threads had made, and nothing else above 4%.
`saturate-wide --in-flight 4096` on eight cores, two runs of each in turn:

| | Thousands settled a second | µs a settlement | |
|---|---|---|---|
| Neither | 40.0, 41.5 | 136, 131 | |
| A follower's run frees its own replies and packets | 43.9, 40.4 | 136, 131 | Kept, since it takes work off the one thread that all requests wait for. No gain is shown |
| That, and a replica is prefetched when it is stirred | 43.9, 46.2 | 129, 131 | Removed. It is within the noise, and on 1,024 kernels its one run had a p99 of 305 ms against 58 |

So the [cost of a batch](cost-of-a-batch.md) stands, and with it the p99 on 1,024 kernels. There each hop is a batch of its own, and nearly every access misses the cache. The generator took 7.2 to 8.4 µs a request in these runs, with two threads, and was not changed.

## Wrong guesses

- That clients cost HTTP/2 frames and window updates. The Rust client's stream is HTTP/1.1.
- That a slower beat would thin out the streams. Between two of 64 kernels, a second message seldom comes within any beat that we could afford.
- That fewer followers in the majority would lengthen the tail. Without standby it was longer.
- That the spare followers' entries should never be late, which is why that was [not built](cost-of-a-batch.md#not-built) before. They now are, by up to 25 ms, but only while their leader is short of cores.

## Open

- One run of 80 nodes on eight crowded cores lost all of its leaders as trading began, and did not recover in two minutes. The next, with the same settings, was sound. We suspect that the delay line was starved, and its generators now yield to it, but the logs were gone.
- Threads that run kernels have a lower priority than other processes, and so than such a tunnel. A leader's batch took 1.6 to 3 ms to run where its work is 0.4. That is hidden behind saving it, but a follower's is not.
