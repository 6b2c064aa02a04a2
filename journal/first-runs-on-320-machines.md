# The first runs on 320 machines

These runs used the earlier protocol of nine deliveries, with no split firms, and are all of commits before `72f2b53`. The protocol of five deliveries has been measured only [on 20 machines](earlier-figures.md#split-firms).

**The target was missed.** It is 150,000 requests a second with clearing skew, at a p99 of 50 ms in every second. With that skew the cluster held 50,000 at a
p99 of about 150 ms, and settled 89,000 a second when given the whole peak. With trades spread evenly it held 150,000, at a p99 of about 120 ms.
Every answer and the final books were right in every run.

## What was run

64 kernels of five replicas on 320 virtual machines of two cores, TLS and tokens on, and 12 generators of four cores, driven by [`bench/fleet`](../bench/fleet).
Six machines lost part of their network by themselves within 25 minutes and were taken out, so the later runs had 314. Each run is a single run, and all but
two are short. There were 30,000 firms throughout, and 2,000,000 contracts only in `peak`; the rest had 32,000 to 500,000. All requests carried one token.

[`bench/results/scale.jsonl`](../bench/results/scale.jsonl) has the summaries, failed runs included, with each one's flags and commit. (The commits were rebased
after they were built, so unrelated changes lie under them.) The last settings were as below. The four flags of the node no longer exist, since [the beat](../docs/internals/node.md#the-beat) replaced them.

    bench/fleet node ... -- --packets 1500 --gather-us 3000 --batch-fuel 24000000 --batches-in-flight 8
    bench/fleet load NAME ... -- --firms 30000 --contracts 2000000 --skew clearing --rate 150000 --threads 1 --packets 3500 --timeout-ms 5000

These machines are poorer than the design assumed. A round trip takes at least 2 ms and a sync 1 to 3 ms. Traffic goes through tunnels that use the machine's own
cores: a packet out and one in cost about 190 µs, not 45. In every run some machines lost up to half of their CPU time to their hosts.

## Steady load

A request was given up after 5 s, so a p99 near 5,000 ms means that over 1% were.

| Run | Skew | Requests a second | Settled a second | p50 ms | p99 ms | p99.9 ms | Worst second's p99 | Busiest machine |
|---|---|---|---|---|---|---|---|---|
| `clearing-2k` | clearing | 2,000 | 1,821 | 20 | 48 | 69 | 58 | 1.5 cores, 159 MiB |
| `clearing-10k` | clearing | 10,000 | 8,860 | 33 | 78 | 99 | 88 | 1.6 cores, 279 MiB |
| `faults`, before the first | clearing | 50,000 | all | about 75 | 136 to 206 by second | | 206 | |
| `clearing-100k-again` | clearing | 100,000 | 82,764 | 746 | 5,090 | 5,295 | 5,191 | 1.8 cores, 310 MiB |
| **`peak`, three minutes** | clearing | 150,000 | 89,217 | 1,298 | 5,090 | 5,191 | 5,191 | not collected |
| `clearing-150k-broken-links` | clearing | 150,000 | 118,473 | 166 | 4,093 | 4,175 | 4,093 | 1.6 cores, 256 MiB |
| `clearing-150k` | clearing | 150,000 | 68,126 | 3,635 | 5,090 | 5,191 | 5,191 | 1.9 cores, 496 MiB |
| `uniform-10k` | uniform | 10,000 | 8,860 | 39 | 90 | 116 | 97 | 1.7 cores, 237 MiB |
| `uniform-150k` | uniform | 150,000 | 132,517 | 83 | 131 | 428 | 446 | 1.5 cores, 260 MiB |
| `uniform-150k-again` | uniform | 150,000 | 134,101 | 111 | 2,260 | 4,175 | 4,093 | 1.7 cores, 279 MiB |

No rate that was tried holds 50 ms in every second; 2,000 a second held it in seven seconds of eight. `uniform-150k-again` began with seconds of backlog, and
was at 166 ms by its end. Three machines lost links during `peak`, and were removed during it.

![Each second of the peak and of uniform traffic](images/scale-peak.svg)

**What limits it.** With even trades it is packets: to fit a machine's budget, batches gather for several milliseconds and cross three links instead of one, five times a
settlement. With clearing skew it is the five machines of each popular firm. The largest firm needs 90,000 deliveries a second from one thread, which there costs about
12 µs a delivery and gets at most three quarters of a core, beside the tunnel and a quarter to a third of a core of checkpoints and history. Which machines those are
decided whether 68,000 or 118,000 settled. Beyond that point refusals and retries take a share of what is left.

## Faults

One run of 185 s at 50,000 requests a second with clearing skew, which is a third of the peak. Requests were tried for 30 s. Nothing was lost or applied twice.

| At second | Fault | Worst p99 | Until p99 was back under 250 ms |
|---|---|---|---|
| 36 | The hottest kernel's leader loses power | 7.4 s | 13 s, with its return at 46; a further 3 s of up to 2 s from 51 |
| 65 | The same machine is cut off | 2.1 s | 4 s; 11 s of up to 5.3 s when the link came back at 76 |
| 95 | Two of that kernel's five are killed; one returns with an empty disk at 105 | 2.2 s | 17 s, with their return |
| 121 | 16 machines are killed at once | 2.4 s | 6 s; 5 s of up to 3.4 s on their return at 135 |
| 145 | An ordinary kernel loses its majority for 30 s | 30 s, for trades that touch it | 9 s after its return, with everything drained |

The target for the first two is 50 ms within 2 s, so both are missed. The hottest kernel has little to spare even at this rate, so a backlog drains slowly, and
a new leader must first connect to the others. Giving the lead *back* to a machine that has returned costs as much as losing it.

![Each second of the run with faults](images/scale-faults.svg)

## Scaling

Uniform trades, as fast as they were answered, with 600 in flight for each kernel.

| Kernels | Machines | Settled a second | For each machine | p50 ms | p99 ms |
|---|---|---|---|---|---|
| 8 | 40 | 28,275 | 707 | 153 | 351 |
| 16 | 80 | 54,319 | 679 | 147 | 428 |
| 32 | 159 | 82,094 | 516 | 90 | 2,495 |
| 64 | 314 | 187,052 | 596 | 118 | 2,216 |

At 64 kernels a machine does 84% of what it does at 8, and the target is 70%. In the two larger runs a few machines held two replicas, and the slowest leader set the pace.

The 320 nodes formed a cluster within 10 s of starting, and a deploy took 5 to 8 s.

## Not run

- 1,000 machines. As processes on one machine, 320 nodes idle at 0.2% of a core each, and heal 13 s after the grace period when 16 are lost.
- The flood and the relays at this size, and whether trades that do not touch a kernel without a majority keep their p99.
- Export and replay of a history of this size.
- Counts of packets in the simulator beforehand. They were reckoned by hand and checked on 40 to 64 machines, which did not predict success.

## Three sites

A separate, small cluster: 15 machines of two cores, five in each of three sites, with a round trip of 30 ms added between sites. Each node's `--zone` was its site,
which put one replica of each of the 6 kernels in each site. TLS and tokens were on, and all else was at its default. Two generators offered 4,000 requests a second with
clearing skew, over 30,000 firms and 400,000 contracts. They stood in the first site, as did five of the six leaders.

With no fault, over 40 s, a settlement took **251 ms at p50 and 351 ms at p99**: every batch on its way must reach another site before it counts. In a second run of 95 s,
the first site's five nodes were cut off and then lost power, unsynced writes and all. The generators were spared. Waits are counted in the second that a request was due:

| Seconds | What happened | p50 ms | p99 ms | Longest ms |
|---|---|---|---|---|
| 0 to 31 | No fault | 241 | 338 | 365 |
| 31 to 34 | The site is lost, at 32.3 | 325 | 1,491 | 1,614 |
| 34 to 64 | Two sites serve | 300 | 388 | 437 |
| 64 to 71 | The site returns, and takes its leads back. One machine, a seed with two kernels' replicas, has an empty disk | 300 | 554 | 791 |
| 71 to 95 | Three sites serve | 246 | 338 | 380 |

No kernel went more than 1.3 s without an answer. Every request was answered in the end, 3,834 attempts having been lost on the way; none was wrong, and the books balanced.
All replicas served again within 6 s of the return.

The history of both runs was then exported (227 MB, 13 s) and replayed from the first batch (111,072 batches, 5.5 million deliveries, 22 s on two cores). Every hash matched,
and each kernel ended at the hash that its three replicas reported and had signed.

These are single runs, of b8ca3fc, over simulated links with no loss or jitter. [`bench/results/three-sites.jsonl`](../bench/results/three-sites.jsonl) has their summaries.

## What to build next

[The journal](streams-at-scale.md) tells how the bottleneck moved.

1. Give the hottest kernels' packets to the followers of *quiet* kernels, and their history's compression to one replica. That frees most of a core where it is needed.
2. Place by load: move other vats off a popular firm's kernel, and its replicas onto the quickest machines.
3. Keep a successor's connections warm, and hand the lead back only when the kernel has room to spare.

**For 1,500,000 requests a second**, an estimate from these costs: at 596 settlements a machine, uniform trades need about 2,300 such machines (450 kernels) at saturation,
and twice that for short waits. At that many kernels nearly every message is its own packet, so streams need a grid of relays, with some 20 peers each. With clearing skew
the largest firm would take 900,000 deliveries a second, four times what one fast core can run, so it has to [split](../docs/guide/splitting.md), as firms now do.
