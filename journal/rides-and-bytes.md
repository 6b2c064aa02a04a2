# What a batch costs a leader, in time and in bytes

**The questions,** which one machine cannot answer, since its packets and bytes cost a twentieth as much:

1. Which way for streams, and which beat, give a trade that crosses kernels the shortest wait on machines of two cores?
2. What are a saturated leader's packets, and what keeps its kernel from running?
3. Is it better to compress a batch once, or to have followers pass it on?

The smallest cluster that answers them has 16 kernels of five replicas on 80 machines, with TLS and tokens, and two generators. At the peak, a batch's six messages then go to about as many peers as among 64.
Under more load they go to fewer, and reads of split firms are cheaper. **None of this was run at full size.**

All nodes took each design in turn for 3 s, by the wall clock, three or four times over. So a table compares designs on the same hosts, with about six seconds for each. `a0af6841` has the switches.
There were two clusters. On the *quiet* one, hosts took 0.06 cores from a follower, and on the *noisy* one 0.3. A quarter of the trades cross kernels, so the p90 is a typical one of those.
Packets are a leader's in a second, in and out, with its clients' and TCP's own.

## The way for streams

[Carriers](carriers.md) cost a leader no packet, and each message two rides. At the peak's rate, on the quiet cluster:

| Design | p50, p90, p99 ms | Packets | |
|---|---|---|---|
| All followers carry, and messages ride both ways | 9.9, 33.9, 45.7 | 2,573, 2,344 | As it was |
| They leave at once | 10.1, 30.7, 39.8 | 2,998, 2,778 | |
| And are handed over at once | 10.6, 29.6, 40.6 | 3,843, 3,239 | |
| Rides, with a beat of 2 ms | 9.2, 30.1, 45.7 | 3,552, 3,501 | |
| One carrier. Messages leave at once, and ride back | 9.9, 30.7, 42.2 | 2,758, 2,542 | |
| **One carrier, which hands over every 1 ms** | 9.7, 28.4, 36.0 | 3,161, 2,759 | **Kept** |
| No carriers | 10.8, 26.2, 39.0 | 3,731, 3,488 | Four variants that change nothing had 24.7 to 26.2, and 34 to 38 |
| No carriers, with a beat of 3 ms; of 2 | 10.6, 25.2, 37.5; 11.7, 30.1, 50.4 | 4,120, 4,012; 4,201, 4,059 | |

A second run, with no reads, gave 44.8 with rides, 36.0 with one carrier and 33.3 with none. Handing over every 2 ms gave 38.2, and at once 36.7. One carrier with a beat of 3 ms gave 36.0, and of 2 ms 40.6.

| p50, p90, p99 ms | All carry | One carries | None |
|---|---|---|---|
| Three times the peak | 11.9, 43.9, 54.6 | 12.6, 37.5, 52.5 | 19.5, 48.5, 73.5 |
| Uniform trades | 36.7, 45.7, 54.6 | 31.4, 38.2, 50.4 | 33.9, 50.4, 67.9 |
| The peak, on the noisy cluster | 11.9, 41.4, 70.6 | 13.1, 37.5, 70.6 | 14.2, 32.6, 55.7 |

**Every packet of a leader delays its batches.** With 1,200 more each way, a batch took 0.6 ms longer to run and 0.3 longer to save, though the machine was a third idle. So no design wins at every load.
Without carriers the tail is shortest up to about 1,300 packets of streams each way, and longest from 1,700. Among 64 kernels the peak has about 1,600, and was [no quicker without carriers](carriers.md#on-320-machines). So the limit stays at 1,000.

One carrier is enough up to three times that, which is the most that was tried. Beyond it all carry, with rides as before. The time between its packets is a quarter of that between batches, so they fall as batches grow.

On the noisy cluster one carrier gained 4 ms at the p90, and nothing at the p99, where its three near variants had 58 to 64. **No majority hides a carrier's stall,** although the follower that loses least time is chosen.

| Not built | Why not |
|---|---|
| Followers send the packets of a batch that they have run | They hear of its release only with the next batch, which is the ride again. To tell a carrier sooner costs each follower a packet a batch, and saves one link. And a fence relies on nothing leaving that the leader has not run |
| A carrier times one packet to arrive just before the beat | It would save a leader 400 packets in, and as many ACKs. It needs the round trip to a fraction of a millisecond, and a miss costs a whole beat |
| Each message goes through two carriers | It is the remedy for their stalls, and costs a leader about 500 packets more each way |

Three more switches gained nothing, and are deleted: telling TCP before each read to delay its ACK; a follower's acknowledgement that does not wait for its hash; and answers to clients that do not gather.

## Saturation

With 16 kernels, the earlier design settled 276,000 a second, or 17,000 for each. **A leader's packets fell with load,** to 1,342 in and 1,265 out:

| With | Data in | Data out | Bare ACKs in, out |
|---|---|---|---|
| Its four followers, with all streams | 637 | 567 | 165, 224 |
| Clients | 415 | 276 | 47, 132 |

So the 7,000 that 627c58c1 had at full size were not those of batches or streams. They fit its 63,000 passes of reads a second, but that is an inference.

### Bytes

| Design | Settled a second | MB a second that a leader sends | Its cores: ours, the tunnel's | A batch is saved in |
|---|---|---|---|---|
| Four plain copies | 276,000 | 18.4 | 1.09, 0.32 | 8.6 ms |
| Compressed once, at zstd's level 1 | 274,000 | 12.6 | 1.09, 0.30 | 8.4 |
| At level -3 | 281,000 | 13.6 | 1.10, 0.30 | 8.3 |
| Two followers pass it on | 278,000 | 14.3 | 1.09, 0.30 | 9.0 |
| Both | 269,000 | 11.6 | 1.09, 0.33 | 9.1 |

With thin funds, the busiest home sent 30.8, 19.4 and 23.9 MB in the first, second and fourth design. It took in 6,039, 6,240 and 6,070 inputs a second, on 1.54, 1.52 and 1.56 cores.

**Both lost, and are deleted.** The differences are within the noise, and by the largest a byte costs a leader 3.5 ns. Level 1 leaves 38% of a batch, and so saves 8.7 ns for each of its bytes, but takes 6.4, and 19 at three times the peak, where batches are small.
Each follower pays 2.4 more. Passing on adds a link to every commit, which made the p99 at three times the peak 61.5 ms against 54.6.
Compression would pay where bytes are dearer: between sites, or through a tunnel with packets of 1,500 bytes.

### The kernel's thread

A saturated leader's kernel ran for only 0.62 of the time, on a machine with half a core idle. On the noisy cluster, with no reads:

| Design | Settled a second | Its thread runs; waits for a core | |
|---|---|---|---|
| The next batch is lent at the end of the node's round | 315,000 | 0.62; 0.23 | That round first answers the last batch, and cuts and sends another |
| **It is lent before the round** | 343,000 | 0.67; 0.25 | **Kept.** All rows below have it |
| Three batches may wait to run, and not two | 336,000 | 0.66; 0.25 | |
| The kernel's thread has the usual priority | 341,000 | 0.68; 0.21 | |
| All followers carry, and not one | 349,000 | 0.68; 0.23 | Within the noise, with 250 packets fewer |
| A second run: threads go anywhere; the kernel has one core, and our others the other | 361,000; 383,000 | 0.68; 0.22 and 0.75; 0.11 | Not kept. It gained nothing at the peak, and suits only a node with one kernel and a machine to itself |

Lending early has a price. A new batch now always waits for a whole run, where it used to share every second one. With the credits of that time, the simulator's story of machines that are forty times slower passed
on one seed of six, against four. With the budget in time that replaced them, it passes on all six.

## Wrong guesses

- That bytes fill a leader. They are a twentieth of its CPU.
- That a shorter beat shortens the wait. At 2 ms it lengthened the p99 in two designs of three, and left it in the third.
- That the rides were most of a further batch. It took 12 ms with both, 9.4 with one carrier, and 7.7 with none.

## What stands in the way

- **The peak's p99 is 36 ms on quiet hosts, against a target of 25.** Each further batch takes 3.7 ms to save, three links of 1.1, 0.4 at the carrier and 2 for the beat. To cut a link or the beat costs a leader packets, and about 1,200 each way are its clients'.
- **On noisy hosts it is 55 to 70 in every design,** so there the hosts' stalls set it.
- **At saturation the kernel's thread waits for a core a quarter of the time,** behind the tunnel and our other threads, while the other core is often idle.
