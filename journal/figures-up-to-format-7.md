# The figures of builds up to format 7

[performance.md](../docs/performance.md) has today's. Only those of 320 machines are of the trade as a transaction. The others are of Tidewater as a workflow.

## The cost of a settlement

`c45a34cd` against `0da72945`, both built with `--quick`, in three alternating runs on one virtual machine of 32 cores. Each was driven by its own `bench/run`, on three nodes. Every answer was right.
The machine's host was busy, so rates and waits vary by up to twice, and the CPU is the firmest figure. Only the later build emits an event for each settlement, and indexes its key.

| | `c45a34cd` | `0da72945` | Ratio of medians | Target |
|---|---|---|---|---|
| `saturate-wide --seconds 12`: µs of CPU a settlement | 370, 445, 323 | 191, 218, 167 | 0.52 | 0.25, missed |
| The same: thousands settled a second | 78, 39, 90 | 93, 80, 158 | 1.2 | 3.5, missed |
| The same: the generator's µs a request | 19, 26, 17 | 12, 15, 11 | 0.64 | 0.33, missed |
| `saturate-wide --protocol nine --seconds 8`: thousands a second | 27, 24, 28 | 28, 33, 32 | 1.2 | 3, missed |
| `hot-actor`: thousands of deliveries a second | 116, 82, 126 | 137, 168, 183 | 1.4 | 3, missed |
| `bench-kernel node --settlements 300000 --contracts 500000`: µs a settlement | 68, 96, 67 | 48, 27, 33 | 0.49 | 0.2, missed |
| `replay --count 1250000 --rate 50000 --contracts 50000`: seconds on one core | 25.7, 21.5, 21.1 | 6.8, 6.3, 6.6 | 0.31 | 0.25, missed |
| `single`: p50 in ms | 3.9, 2.7, 2.5 | 3.5, 2.4, 2.6 | 0.98 | No worse |
| `relay`: p50 in ms | 36, 19, 17 | 16, 17, 24 | 0.92 | No worse |
| `history-size --rate 15000 --seconds 12 --contracts 80000`: bytes a settlement | 117, 126, 130 | 117, 117, 108 | 0.93 | No worse |
| `flood-remote-cheap --seconds 5`: p99 in ms of the neighbours on its stream | 14, 14, 13 | 25, 16, 21 | 1.5 | No worse, missed |

The journal has what stands in the way [in the kernel](three-other-paths.md) and [outside it](cost-of-a-batch.md), and [what TypeScript costs](typescript-costs.md).

Beside Restate, in one run each of `versus-uniform` and `versus-zipf` with `--seconds 8 --contracts 50000`, it settled 40,000 a second against 1,750, and 105,000 against 450. [The two sides differ](../bench/restate/README.md).

## One large machine

One machine of 32 cores, with the generator, **does not hold the peak** at a p99 of 25 ms: [it lacks the CPU](the-peak-on-one-machine.md#result).
These are single runs of `e382340b` there. Every answer was right.

| | |
|---|---|
| 1,000 nodes as processes: `bench/crowd.py --nodes 1000 --kernels 200 --replicas 5 --lose 50`, with their data in memory | They formed in 11 s, settled 1,000 requests a second at a p99 of 33 ms, and healed 18 s after 50 were killed |
| Three closes at 75,000 requests a second | 96, 127 and 141 ms. The p99 of those seconds was at most 66 ms, against 39 |
| `crank snapshot --close` of 2,030,004 actors, after that load | 6.9 s |

A firm's [first read at a snapshot](closing-the-day.md#reading-at-a-snapshot) takes about a second. [A trace](explaining.md#traces-on-a-running-cluster) takes one to three, against a target of under one.

## 320 small machines

The whole of Tidewater, with the trade as a transaction: 64 kernels of five replicas on 320 virtual machines of two cores, with TLS, tokens and default flags, driven by `bench/fleet` from eight more.
These are single runs of a quick build of `848b24ab`. The machines' traffic goes through tunnels that use their cores, and their speeds differ by up to twice.
Every answer and the final books were right. A request was given up after 5 s. The *usual* p99 is that of the median generator's median second.

| Offered a second | Seconds | Settled a second | p50 ms | Usual p99 | p99 | Given up | Target for the p99 |
|---|---|---|---|---|---|---|---|
| 150,000, clearing skew, 2,000,000 contracts. The first second's p99 was 185 | 60 | 133,731 | 13 | 46 | 50 | 0 | 30, missed |
| The same with 300,000 contracts. A leader is paused, and 16 nodes are killed at once. The worst second after the first had 102 | 56 | 133,489 | 13 | 49 | 55 | 0 | One second over 50 for each, missed |
| Busy firms are read as often as they trade. The reads' p99 was 576 | 8 | 133,279 | 21 | 70 | 131 | 0 | 50, and 75 for reads, missed |
| Uniform trades | 8 | 131,962 | 42 | 68 | 147 | 0 | 75, missed in three seconds |
| Moving firms | 11 | 131,565 | 35 | 778 | 4,431 | 5,291 | 100, missed |
| Thin funds. 7.0% were rejected | 9 | 111,160 | 99 | 4,735 | 4,892 | 21,483 | 100, missed |
| 450,000, clearing skew | 10 | 392,239 | 77 | 2,228 | 4,013 | 24,876 | 75, missed |
| 700,000 | 6 | 444,375 | 306 | 4,735 | 4,702 | 151,627 | 1,000,000 settled, missed |

![Each second of the first two runs](../docs/images/320-machines.svg)

[The reports](../bench/results/320-machines.jsonl) have each second, and [the journal](time-on-320-machines.md) says where the time goes.

## Surges and failures on small machines

`bench/table` runs [these workloads](../bench/README.md#small-machines) on 96 nodes, each with a quarter of a core. These figures are of quick builds up to `222e0743`, so they lack [later changes](after-a-surge.md). Half of saturation is 33,000 to 37,000 requests a second,
and the usual p99 is 40 to 44 ms. A second is *slow* at over twice that. Each figure is the worst of its runs. No answer was wrong.

| Case | Runs | Figures | Target | |
|---|---|---|---|---|
| The load starts at once | 3 | The first second is slow, and up to three later ones. Nothing is given up | No slow second after 2 s | Met in two |
| The same, with a stall of 4 s | 3 | Usual 5 s after it, but for one later second. 9,938 are given up | 2 s, and none | Missed |
| Three times saturation | 3 | 89% of capacity. Refusals take 34 ms, and 0.7% of attempts get no answer in time. Afterwards the whole load settles, at up to 5.7 times usual | 90%, 200 ms, and usual in 2 s | Missed |
| A flood to one actor | 1 | It keeps its best rate, its sender is refused, and no second is slow | The same | Met |
| Too many calls to one actor | 1 | It keeps 97%, and its callers are refused. Others have 6 slow seconds of 20, at up to 3.4 times usual | 90%, and none | Missed |
| `--skew moving` | 1 | Every second is slow, and 58,967 are given up | Usual within 1 s | Missed |
| `--funding thin`, for 8 s | 1 | Every second is slow. 92% are answered, and 0.8 points more rejected | None slow, and 1 point | Missed |
| A leader is killed | 3 | A kernel is silent for 192 ms | 150 ms | Met in one |
| A leader is paused | 3 | 807 ms | 500 ms | Met in two |
| A leader is cut off | 3 | 1,003 ms | 500 ms | Met in one |
| Nobody reads a node's log | 1 | No slow second | The same | Met |

![The p99 of each second of each run, over the usual one](../docs/images/small-machines.svg)

A flat top is the clients' timeout. [The journal](rig.md#the-whole-table) names the builds, and has the cases that ran only on fewer nodes.
