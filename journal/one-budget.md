# One budget at the leader

## The problem

At twice the saturation of 320 machines, waits were the timeout, 173,000 requests got no answer, and the cluster was usual only 5 s after the surge.
The generator could not say whose fault that was, since it timed requests with their retries. It now times single attempts too.

| Cause | Whose |
|---|---|
| Credits counted clients' requests and not packets, and followed them by a controller with two gains, two floors and a decay | The leader's |
| The waiting room refused at 100 ms whatever the reason, so also after one stall | The leader's |
| A held-back retry left with 400 ms to go, the most urgent first. Under a lasting overload that was nearly every retry, and a slow one ended as `unknown` | The client's |
| When the surge ended, seconds' worth of retries left as fast as they were answered, 50 at a time for each kernel and client. That kept the cluster full | The client's |

## The design

`replica/leader/budget.rs` has one rule: a queue may hold what it has lately served in its time.

- **The log** holds 30 ms of inputs, packets included. The pace is the median of three releases. There is nothing to converge, so the gains and the decay went. A batch takes half at most.
- **The room** holds 60 ms, but only once it has grown in three periods in a row. Until then it holds 600. A stall makes it grow in two: its own, and that in which the sockets are emptied.
- **The client's retries** add a third to its other attempts, beyond 50 at a time for all kernels together. They are given up with a second left.

## Options

The simulator's kernels of `stories/surges.rs` finish 1,400 calls a second. Each row is one run.

| Log; room; the least that clients get | Over 500 ms at twice the capacity, of 12,000 | Ten times slower: finished of 1,400; no answer |
|---|---|---|
| 40; 60; 200 ms, not counting packets | | 720; 760 |
| 40; 60; 200 | 179 | 985; 437 |
| 30; 60; 100 | 2 | 1,235; 9 |
| 30; 40; 120 | 213 | 1,250; 35 |
| 25; 60; 140 | 28 | 1,274; 75 |
| **30; 60; 125** | 6 | 1,267; 45 |

A shorter room was worse. We think that periods of 40 ms hold too few batches, so that growth is not seen three times in a row. A machine that is forty times slower finishes 137 of 353, with 23 unanswered, where it had 125 and 2,793.

| Not built | Why |
|---|---|
| Refuse by the shortest wait of late alone | After a stall of 300 ms at two thirds of the capacity, even the shortest wait is long for half a second |
| Give a refused request up at once, as gRPC does | The manual promises retries until the timeout |
| Retries paced by first attempts alone | A burst that is refused in bulk has no first attempts left |

## On 80 machines

16 kernels of five replicas on machines of two cores, with two generators and 37,500 requests a second. These are single runs on shared hosts.

The two builds of a row ran on the same machines, and the later also has [cheaper reads](reads-that-wait.md) and an earlier start of runs.

| 500,000 requests a second for 8 s | Before | After |
|---|---|---|
| Saturation, in a closed loop | 135,000 | 238,000 |
| Settled a second in the surge | 111,000 to 198,000 | 231,000 to 300,000 |
| Requests with no answer | 4,445 | 0 |
| p99 of single attempts that were answered, by second | Not timed | 330 to 470 ms, and 550 in the first |
| p99 of 429s | Not timed | 64 to 126 ms |
| Back to a p99 of about 100 ms | Not within 7 s | After 2 s |

In both, the generators had 300,000 requests in flight, which is their limit, so orders also queued there. On faster machines they did not: 330,000 settled a second, attempts had a p99 of 350 to 420 ms and 429s of 25, and all was usual after 1 s.
The earlier build had taken 4 s there, after a surge of only 350,000.

A leader that was stopped for 250 ms refused nobody. When the largest firm's kernel had no majority for 3 s, the requests of the first whole second after its return had a p99 of 114 ms, and 45 of one generator's were given up.
The report cannot tell the trades that needed that kernel from the others.

## What stands in the way

- **A request's own wait in a surge is still seconds,** since a refused one pauses and is sent again. Only single attempts are quick.
- **A kernel that is swamped by packets** is bounded by [its own budget](waits-and-budgets.md#one-budget), whose floors are counts: 256 vats, and a window of frames. In the simulator, where one kernel does 300 calls a second, calls that need it take up to 2.7 s. The others are not refused, and take twice their usual time.
  [Thin funds show it on real machines](bugs/calls-that-need-a-swamped-kernel-wait-for-seconds.md).
- **A closed loop measures its slowest kernel,** since refused requests keep their places. On one set of machines it settled 200,000 a second, and a surge 280,000.
- **The first second of a burst** on firms that have yet to split still has attempts of 1.4 to 2.8 s.
