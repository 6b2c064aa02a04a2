# Where the time goes on 320 machines

**The questions,** which one machine cannot answer, since its packets cost a twentieth as much and its leaders have few peers:

1. With the trade as a transaction, what do the machines spend the peak on, and what does a request wait for?
2. What limits saturation, when no machine is full?
3. Do the designs that cut a leader's packets on the rig cut the wait at full size?

All runs have 64 kernels of five replicas on 320 virtual machines of two cores, TLS, tokens, default flags and eight generators of four cores, driven by `bench/fleet`.
They are quick builds and single runs, and a request is given up after 5 s. The machines' traffic goes through tunnels that use their own cores, and their speeds differ by up to twice.

## The limit

A round trip takes 2 ms, and a sync 0.9. A batch thus needs 2.9 ms, a packet to another kernel 1, and the client's way there and back 2.

| | Least | How it is counted |
|---|---|---|
| A trade on one kernel, which is the typical one | 4.9 ms | One batch |
| A trade on two, which is in the slowest 1% | 12.7 ms | Three batches and two packets |
| CPU for 134,000 settlements a second | 4 cores | The roofline of 17 µs for three replicas, scaled to five |

## Before the work on speed: `63a54b7f`

The peak: 150,000 requests a second with clearing skew and 2,000,000 contracts, for 45 s. 133,754 settled a second, nothing was given up, and the books were exact.

| Phase | Half had finished | 90% | The last | Limit |
|---|---|---|---|---|
| Opening 30,000 firms, by generator | 0.6 s | 0.9 s | 0.9 s | |
| Opening 2,000,000 contracts | 3.4 s | 4.0 s | 4.0 s | |
| Checking the books | 1.8 s | 2.0 s | 2.0 s | |
| A settlement | 16.3 ms | | p99: 75 ms, and 47 in the median generator's median second | 4.9 and 12.7 ms |

| Share of a machine's two cores, % | Our code | Our system calls | Tunnel and interrupts | Taken by the host | Idle, with the disk busy | Idle | Packets each way |
|---|---|---|---|---|---|---|---|
| 21 that led throughout | 17 | 8 | 39 | 2 | 2 | 32 | 4,950 |
| 194 that only followed | 10 | 4 | 10 | 10 | 3 | 64 | 340 |

Our processes used 101 cores, or 25 times the limit. A follower's kernel took 33 µs for a delivery, since it woke 250 times a second for 15 of them.
At the median leader an input waited 0.45 ms at the door and 1.5 ms for its batch to be cut. That batch then took 3.7 ms to be saved by a majority, and meanwhile 1.8 ms to be run.

**Why the last were last.**

- The first second had a p99 of 918 ms, while the five large firms were still whole.
- Two generators lost 1.2 and 0.6 cores to their hosts, and had a p99 near 100 ms. The three that lost least had 55.
- Leads moved 90 times with no fault. The leaders whose batches took longest to run, 4 to 8 ms, had all led for under a third of the time.

**Pushed further, it collapsed.**

| Offered a second | Settled | p50 ms | p99 ms | Given up |
|---|---|---|---|---|
| 300,000, clearing skew, 10 s | 266,423 | 65 | 294 | 0 |
| 450,000, 12 s | 227,000 in its second second, and 12,000 in its last | 4,702 | 5,191 | 4,450,799 |
| 100,000, uniform, 8 s | 87,897 | 41 | 99 | 0 |
| 150,000, uniform, 10 s | 135,000 in its second second, and 3,000 in its last | 4,702 | 5,191 | 887,999 |

No machine was full. The median leader sent 10 to 14 MB a second, against 3 at the peak, and cut 4 to 34 batches. In the uniform run, ordinary firms had split. Their 9,225 reads made 149,000 passes over the branches,
326,000 requests were forwarded again, and streams were sent again 8,578 times. So the overload fed itself.

## With carriers, and a budget for fences: `520cdd7d`

These are other machines, with 200,000 or 500,000 contracts. The kernel was not yet faster. The cause of the collapse was not splitting, as first guessed: a read of any firm with an open part fenced the roots,
and each root answered with all its unacknowledged commits, a list that grew with the backlog.

One run took turns among the designs, 3 s each. A p99 is the median generator's, over six seconds at the peak and two with uniform trades. Packets are those that the median leader sends in a second.

| Design | Peak: p99 ms | Packets | Uniform: p99 ms | Packets |
|---|---|---|---|---|
| Streams go through followers, with batches and their acknowledgements | 54 | 2,712 | 90 | 3,444 |
| Streams go from leader to leader | 52 | 4,868 | 157 | 7,914 |
| Clients go through followers too | 61 | 2,325 | 101 | 3,614 |
| The beat is fixed | 49 | 2,786 | 81 | 3,358 |
| Leads ignore stolen time | 49 | 2,657 | 87 | 3,518 |
| Reads do not go through followers | 48 | 2,872 | 110 | 4,578 |
| A beat of 6 ms | 58 | 2,484 | 98 | 3,322 |
| Streams have no beat | 52 | 2,818 | 119 | 3,867 |

So a leader's packets fell by almost half, and the peak's p99 did not move: they were not what it waited for. They were with uniform trades.

| Offered a second | Settled | p50 ms | p99 ms | Given up |
|---|---|---|---|---|
| 150,000, clearing skew, 14 s from a cold start | 133,483 | 15 | 72; 52 at the median generator, and 158 in its first second | 0 |
| The same with skewed reads, 8 s | 133,313 | 18 | 107, and 1,551 for reads | 0 |
| Moving firms, 11 s | 124,791 | 50 | 4,702 | 24,122 |
| Thin funds, 9 s. 7.3% were rejected | 105,123 | 153 | 4,990 | 54,628 |
| 450,000, 10 s | 398,926 | 29 | 156 | 16 |
| 900,000, 6 s | 350,023 | 2,172 | 5,090 | 942,587 |

With thin funds, the largest firm's home made 83,000 deliveries a second and sent 46 MB, which filled its machine. At 900,000 the median leader cut 13 batches a second, and its kernel got 0.23 of a core beside 0.62 for the tunnel.

## With a cheaper kernel too: `848b24ab`

These are other machines again. [Another entry](figures-up-to-format-7.md#320-small-machines) has the runs. This is its peak, with 2,000,000 contracts for 60 s.

| Phase | Half had finished | 90% | The last | Limit |
|---|---|---|---|---|
| Opening 30,000 firms, by generator | 0.4 s | 0.6 s | 0.6 s | |
| Opening 2,000,000 contracts | 3.3 s | 4.1 s | 4.1 s | |
| Checking the books | 1.6 s | 2.0 s | 2.0 s | |
| A settlement | 12.6 ms | | p99: 50 ms, and 46 in the median generator's median second | 4.9 and 12.7 ms |

| Share of a machine's two cores, % | Our code | Our system calls | Tunnel and interrupts | Taken by the host | Idle, with the disk busy | Idle | Packets each way |
|---|---|---|---|---|---|---|---|
| 41 that led throughout | 17 | 7 | 22 | 1 | 2 | 47 | 2,740 |
| 227 that only followed | 11 | 5 | 15 | 6 | 3 | 60 | 1,000 |

Our processes used 115 cores, which is more than before, since followers now carry streams. A fifth fewer instructions for a trade do not show at all: a follower's kernel still takes 0.14 of a core.
The hosts took less from these machines, which may be all of the gain in the combined p99.

**Machines mostly wait, and for each other.** At the median leader an input waited 0.45 ms at the door, 1.5 ms for its batch to be cut, and 3.05 ms for a majority to save it, which is at that step's limit of 2.9.
A crossing trade also waits for its packets to ride to a follower and from another, with batches 4 ms apart. One run took turns among beats, with six seconds for each:

| Design | p99 ms | Packets of the median leader |
|---|---|---|
| A beat of 4 ms, which is the default | 46 | 2,762 |
| 3 ms | 42 | 3,174 |
| 2 ms | 42 | 4,032 |
| 4 ms, and streams do not wait for a ride | 39 | 3,939 |
| 2 ms, and they do not wait | 44 | 5,236 |

Each buys at most 7 ms with packets, which are the limit under every other load. None was tried there, so the default stays. The p99 is 3.6 times its limit, and no beat closes that gap.

**Why the last were last.** The first second had 185 ms, before the large firms had split. Seven later seconds were between 50 and 56 ms. Leads moved 42 times with no fault.
The two generators that lost most to their hosts had 54 and 57 ms, and the other six 48 or 49.

**Faults.** Three leaders were to be hit, but two had handed over by then, so a follower lost power and another was cut off. The paused leader made a second of 64 ms, and the 16 killed nodes one of 102.
The longest that a kernel was silent was 436 ms. This history was not replayed.

## What stands in the way

| Load | The measurement |
|---|---|
| The peak | The rides and beats above. A trade on three kernels takes five batches, and their share was not measured |
| 450,000 a second | **It was worse than on `520cdd7d`:** a usual p99 of 2,228 ms against 125, at the same rate. The machines differ, and so do the rules for leads and carriers under load. Which is the cause is not known. A tenth of the leaders took 34 ms or more to run a batch, while their kernels had under half a core |
| Past saturation | Refused requests are repeated until their timeout, and admitted ones wait for seconds too. One budget for load is not built |
| Thin funds | The largest firm's home is one machine. The cuts since `520cdd7d` took it only from 105,000 to 111,000 a second. Its batches are not compressed |
| Moving firms | The first five seconds have 2 to 4.6 s, and the next five 81 to 140 ms. So it depends on which firms are busy. The cause is not isolated |
