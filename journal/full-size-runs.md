# The peak, the hard loads and the faults at full size

**The questions,** which one machine cannot answer, since its packets cost a twentieth as much and its nodes have few peers:

1. What have the fixes since `627c58c1` done to the peak, the hard loads and saturation, and which functions fill a leader's machine?
2. Why does a node's return cost more than its death, and where do the 28 s after a power cut go?
3. Does a recovery of one kernel end?
4. After the work on speed: what is left of each gap, with `627c58c1` on the same machines?
5. With [kernels that bound their fences](kernels-bound-their-fences.md) and [no reservations](reservations.md): do reads still halve saturation, and how long does a recovery stop healthy kernels beside a long history?

There were three visits to 320 machines of two cores, with 64 kernels of five replicas, TLS, tokens, default flags and eight generators. All are single runs of quick builds. [The manual](../docs/performance.md#320-small-machines) has the second one's results, and [the third](#the-third-visit) answers the last question.

- **Before** is `1b38cdb1`. **After** is `58885b68`, on other machines, followed there by `627c58c1`.
- Both sets of hosts were noisy: they took 0.25 to 0.3 cores from the median follower, and 0.7 or more from a tenth. The p99 follows that from second to second, so **the peak's figures of the two visits cannot be compared.**
- Five generators' reports of the later runs were too large to be copied, and the machines were given back before that was seen. So the comparison with `627c58c1` rests on the same three generators for both.

## Where the time goes

The limits are [as before](time-on-320-machines.md#the-limit): 4.9 ms for a trade on one kernel, 12.7 on two, and four cores for the peak. Three trades in four take one batch, and [the rest three](crossing-trades.md).

| The peak, by all eight generators | Half had finished: before, after | 90%, and the last | Limit |
|---|---|---|---|
| Opening 30,000 firms | 0.6, 0.3 s | 2.7, 0.9 s | |
| Opening 2,000,000 contracts | 4.0, 2.1 s | 7.8, 3.7 s | |
| Checking the books | 1.8, 1.8 s | 2.1, 2.4 s | |
| A settlement | 18, 24 ms | The usual p99: 67, 74 ms | 4.9 and 12.7 ms |

| Cores of a machine's two, at the median | Our code | Our system calls | Tunnel and interrupts | Taken by the host | Idle | The kernel's thread | Packets in |
|---|---|---|---|---|---|---|---|
| The peak, leaders: before | 0.29 | 0.13 | 0.33 | 0.07 | 1.12 | 0.15 | 2,525 |
| After | 0.31 | 0.13 | 0.46 | 0.08 | 0.93 | 0.16 | 3,307 |
| The peak, followers: before | 0.22 | 0.11 | 0.26 | 0.31 | 0.98 | 0.15 | 855 |
| After | 0.22 | 0.11 | 0.32 | 0.25 | 1.00 | 0.15 | 379 |
| 750,000 offered, leaders: `627c58c1` | 0.57 | 0.19 | 0.72 | 0.27 | 0.24 | 0.31 | 6,492 |
| After | 0.54 | 0.15 | 0.55 | 0.09 | 0.66 | **0.29** | 3,556 |
| After, 900,000 with no reads | 0.78 | 0.19 | 0.54 | 0.10 | 0.33 | **0.49** | 3,424 |

| ms at the median leader | At the door | Until its batch is cut | Saving | Until it has run | Batches a second |
|---|---|---|---|---|---|
| The peak: before; after | 0.5; 0.5 | 1.7; 1.7 | 4.4; 4.4 | 1.9; 2.0 | 173; 230 |
| After, 750,000 offered | 0.4 | 82 | 13 | 48 | 48 |
| After, 900,000 with no reads | 0.5 | 8 | 9 | 16 | 155 |

**Why the last were last.** At the peak, machines wait for each other and for their hosts: the generators' usual p99s were 66 to 104 ms. In the first second the large firms have yet to split.

## What each change gained by itself

None was measured alone at full size.

| Change | Gain | Where |
|---|---|---|
| [One prompt carrier](rides-and-bytes.md) | The peak's p99 from 46 to 36 ms on quiet hosts, and nothing on noisy ones | 80 machines |
| The kernel gets its next batch before the node's round | 9% at saturation | 80 machines |
| Compressing batches, or having followers pass them on | Nothing. Both are deleted | 80 machines |
| [Reads that wait](reads-that-wait.md), with [one budget](one-budget.md) | Saturation from 206,000 to 251,000, and no request without an answer | 80 machines |
| [Reservations](reservations.md) | A quarter of the deliveries at a thin firm's home, for 40% more instructions at the median kernel. **No gain at full size** | Bare kernels |
| [Shorter messages, and a trade's order of calls](crossing-trades.md) | 170,000 to 142,000 instructions across kernels, and a quarter fewer bytes | Callgrind |
| [Fewer stalls](stalls-of-a-trade.md) | 10 to 14% of a kernel's time | One core |
| [Rounds in passing](rounds-in-passing.md) | A third fewer switches of threads. **No CPU or latency shows at full size:** the same 0.33 cores on a follower | One machine |
| [Returns and starts](returns-and-starts.md) | A third's return from 5 s to 406 ms, and a power cut from 30 s to 10 | Both visits |

## The third visit

A quick build of `e84251c1`, in single runs with the reports of all eight generators. **These hosts were quieter, and `627c58c1` did not run on them,** so the gains over the second visit are not the code's alone. The books were right after every load.

| Load | Result |
|---|---|
| The peak | p50 11.9 ms, a usual p99 of 39 to 41, and 499 in the first second. None was given up |
| Busy firms are read as often as they trade | The p99 of reads was 283 ms, and that of trades 48 |
| 750,000 offered, a tenth of them reads | 657,519 settled a second, and none was left without an answer. Single attempts had a p99 of 394 ms, and 429s of 43 |
| 900,000 with no reads | 860,574 settled a second. 5,159 had no known outcome |
| Thin funds | **67,924 settled a second, the fewest yet.** 516,193 were refused, and 3,751 had no known outcome |
| Moving firms | 125,339 settled a second, with a p99 of 4 s. 35,475 were refused |

A recovery followed, with three of one kernel's five disks lost, about 3,600,000 contracts and 18,000,000 trades in the history. It ran on a machine of eight cores, and held 8.3 GB. No answer changed, 11 requests were in doubt, and all 317 nodes served afterwards.

| Phase | Seconds |
|---|---|
| The trial, before the seal | 59 |
| Sealed: reading; running; writing and loading; sending 6,848 files | 15; 19; 26; 45 |
| `--accept` | 14 |

So healthy kernels stood still for about two minutes, against a target of 30 s. The first try [failed at the seal](bugs/recovery-fails-at-the-seal-after-a-slow-probe.md).

## What stands in the way

As of the second visit. The third has narrowed the gap at saturation, and ended a recovery.

| Load | The measurement |
|---|---|
| Saturation | **Reads halve it.** With a tenth reads, 429,000 settle, the kernel's thread has 0.29 cores on a machine that is a third idle, and a batch waits 48 ms to run. With none, 851,000 of 900,000 settle, as they do on `627c58c1`. A busy leader's door still makes about 30 rounds a second. The likely cause is that each home paces its own rounds, while a kernel is stopped by those of 63 homes. With 16 kernels that did not show |
| Thin funds | 75,000 settle, as before the reservations, against 89,000 on `627c58c1`. The busiest home makes 23,000 deliveries a second, and not 45,000, but they take 0.49 cores, and its batches wait 150 ms at the gate for its followers. It also costs reads: a thin firm now splits |
| Moving firms | A busy firm's kernel gets a sixth of all requests, since contracts are named after it. It served 13,000 a second, on a machine that was three quarters full. Without reads it is no better. More are given up than on `627c58c1`, perhaps since the client now stops repeating after 4 s |
| The peak | The hosts' stalls, and a lone carrier's, which no majority hides. The follower's cost has not moved |
| The first second | 565 ms, against 299. The cause is not isolated |
| A relay beside a flood | Its p50 was 256 ms. The slowest took 9.8 s, but the relays ran on into the power cut |
| A recovery of one kernel | No report after 86 s, when the run was ended. It held 6.5 GB, and was still in its trial, so the cluster was not sealed. That build [copied no old history](inherited-history.md), and later ones do |

The first visit also found [a seed that never starts](bugs/seed-never-starts-beside-a-large-cluster.md), and that [fences had become the limit](reads-that-wait.md).

## On one machine

[The manual](../docs/performance.md#one-machine) has the runs against `627c58c1`. A settlement's CPU has not moved: the gains above are a few percent of it each, and the profile is flat. TypeScript and Postgres were not timed again.

**Thin funds are still worse at `b71bf3cf`, and the clearing example may be.** By medians, thin funds have one and a half times the p99, with fewer trades rejected, and the ranges do not overlap.
The clearing example answers 13% fewer requests, but there the ranges overlap. One settlement at a time takes 18% less long, a hot actor takes 7% more deliveries, and saturation and moving firms are level.

Both loads were worse before [their causes were isolated](thin-funds-on-busy-machines.md). Each pair of rows is a comparison of its own: quick builds in three alternating runs on an idle machine of 32 cores, with the manual's flags.

| Build | `paced-thin`: p99 in ms | Percent rejected | `clearing`: answered a second | p99 in ms |
|---|---|---|---|---|
| `627c58c1`, whose third run had a busy host | 77, 77, 3,129 | 3.8, 3.9, 6.6 | 2,296, 2,258, 2,000 | |
| `24a5f028` | 541, 356, 161 | 2.9, 2.9, 2.9 | 1,537, 1,826, 1,755 | About twice as long |
| `627c58c1` | 129, 69, 161 | 3.9, 3.5, 4.3 | 2,222, 2,336, 2,386 | 738, 708, 806 |
| `bdbe4668` | 6,849, 1,548, 766 | 2.6, 3.4, 3.5 | 1,930, 1,514, 1,973 | 1,178, 1,506, 1,441 |

- At `24a5f028` thin firms split, so each read of one stopped every kernel. With no gain at full size either, [reservations](reservations.md) were measured by themselves, and [taken out](reservations.md#why-they-were-taken-out) together with that split.
- The clearing example has no escrow, so neither reservations nor splits were the cause. `bench-kernel hot-fields` then made 1.66, 4.99, 5.94 and 3.72 trades a round with 8, 64, 200 and 800 open, where [it had made](hot-fields.md#holding-the-cooler-lock-for-less-long) 1.64, 6.78, 5.93 and 5.68.
  It refused some from 200 open on, which pointed to [the budget for a lock's waiters](thin-funds-on-busy-machines.md#hot-fields).
