# Judging a real cluster from outside

## The problem

The simulator judges from inside, and stands in for sockets, threads and disks. `tidewater load` runs on real processes, but sees
each request only after its retries, and a retry heals the very lies that we want to catch: a refusal that took effect, a 202 that
was lost. We wanted a judge of single attempts that is exact, and still fast on a million of them.

## How a read names its requests

Only the last option was built. The others were reasoned about.

- **Balances of ordinary trades.** Whether a balance is the sum of some of the trades in doubt is subset sum, and a lost trade and
  a doubled one can cancel.
- **An app made for testing**, a register or a list. Exact, but it is not settlement across kernels that gets tested.
- **Reading the export.** Exact too, but then the system is its own witness.
- **Trades of 2ⁿ shares, a symbol for each contract.** Any read of unchanged Tidewater is then a set of requests. The price is 32
  trades a contract, hence short rounds on fresh actors. Those also keep Porcupine's histories to about 20 operations each. Hot,
  long-lived actors are left to the `tidewater load` that runs alongside.

Porcupine was taken over stateright's tester from their interfaces alone: it takes timed operations, and remembers states. It
brings in `criterion` as an ordinary dependency, which costs build time. A trade with no answer would be open for ever and double
the search, so it is closed at the first read that shows it. Two records of 470,000 attempts each are judged in under 20 s.

Short histories leave a gap: a stale leader is seldom stale about the actor that is read. So batch numbers are also checked against
real time across a whole kernel, which makes every answer a witness against every other.

Receipts were at first to be sampled. But a diverged leader would be wrong for a few batches only, and later hashes would all be
right. So every receipt is put to a replica, at the price of one more request each.

## Can it fail?

Each check fails on a doctored record, in the judge's tests. Five of the simulator's planted bugs were also built into `crank`
(7ec5777), and each got one shortest run: 80 s, groups of three, seed 1.

| Planted | Result |
|---|---|
| No stream deduplication | Caught: conservation, notices, and `tidewater load` |
| A gate that ignores hashes | Caught, though indirectly: healthy replicas halted, and the kernel stalled |
| A checkpoint that omits keys | The run could not close, and was stopped after seven minutes with no verdict |
| A deposed leader's read | **Missed.** Probably because a read also waits at the gate behind its batch, and under load a deposed leader always has one that cannot pass |
| An answer before commit | **Missed.** That patch answers once a majority has run a batch but not saved it, which `kill -9` has almost no chance to show |

The simulator catches all five. Quiet spells in the load would probably catch the fourth, and are not built.

## Split firms

An independent check read the promises for placed and split actors, and gave each one a rule.

| Promised | Judged by |
|---|---|
| Any id works, beside a firm or not | Every check, since each round has ids of both kinds |
| With exact funds every trade settles; a trade is rejected only if a firm as a whole is short, counting holds | right answers; rejected only if short |
| Nothing is negative or counted twice while rights move, and each leg is whole | one effect, and conservation |
| A combined read has every trade confirmed before it, and none that was not yet sent | combined reads; refused means absent |
| It names the batch of each kernel | combined reads; reads fit their batches |
| A read of a whole firm is linearizable, also between two splits | linearizability |
| A split or a merge that is repeated fails | splits and merges |
| A kernel that is down delays only the trades that need it | the rest go on |
| No hold is left, both firms have committed, and the history replays | the closing books and the replay, as before |
| A prefix that names no firm, or a branch's id, is an error | fixed questions in `checks/promises` |
| Overflow at a split firm, when a firm splits by itself, and what a firm can learn of another's balance | not judged here |

**Which rejections are wrong.** The judge cannot see when a trade was decided, or which holds were open. It computes the least that the firm can have
had free at any time while the trade ran, and objects if that was enough. This needs no search and cannot raise a false alarm, but trades that overlap
weaken it. A thin round asks for no 202s, since a trade that was saved and lost would look like one that was rejected.

**A read cannot choose its own rule.** Only a read with `batches` is left out of the search for a linearization, and a firm that was whole throughout
may not give one.

**Delay is judged without a stopwatch.** The kernels stay down until the trades have ended, so a slow machine only makes the outage longer. The limit is
a minute. The step adds about three seconds to a run.

Each of the three planted bugs got one shortest run, of the size that CI has: 3 kernels on 4 nodes, 4 desks, seed 3.

| Planted | Caught by |
|---|---|
| `closed-branch-keeps-accounts`, a double count | conservation: 8 of 3,996 reads and books; progress, since a negative sum is never answered |
| `no-before-last-return`, a wrong rejection | rejected only if short: 13 of 205 rejections, in exact and in thin rounds; right answers; saved is never lost |
| `recall-stops-the-home`, a needless wait | the rest go on, and no other check |

Three runs without a planted bug passed, with six kernels and debug builds on a very busy machine. At `--rate 5000` the largest firms of `tidewater load`
also split by themselves, as the branches on the last run's disks showed.

| Group, seed | Length | Attempts | Combined reads | Rejections explained | Splits, merges | Alongside |
|---|---|---|---|---|---|---|
| 3, 1 | 80 s | 44,282 | 2,519 | 782 | 684, 427 | 15,887 |
| 3, 2, `--moves --rate 5000` | 200 s | 133,244 | 9,239 | 2,348 | 2,360, 1,505 | 958,655 |
| 5, 4, `--rate 5000` | every fault once | 49,806 | 3,011 | 792 | 809, 494 | 407,648 |

### An independent check after the last fixes

Someone who wrote none of the code ran each of these once, at `--rate 1500`, on a machine whose load reached 300. The first two took six minutes each, on
release builds of 0465ac0, and no run with split firms has been longer. One more fix followed, so the third took two minutes on a dev build of 9ae1272.

| Group, seed | Faults | Moves | Upgrades and rollbacks | Attempts | Trades confirmed | Combined reads | Rejections explained | Splits, merges | Alongside | Result |
|---|---|---|---|---|---|---|---|---|---|---|
| 3, 315689456, `--secure` | 113 | | 75 | 103,371 | 14,303 | 4,201 | 1,195 | 1,352, 882 | 539,914 | passed |
| 5, 567532164, `--moves` | 75 | 39 | 86 | 205,826 | 40,995 | 14,006 | 3,561 | 3,604, 2,335 | 491,813 | passed |
| 3, 2815622048, `--secure --moves` | 25 | 14 | 31 | 52,809 | 9,288 | 2,956 | 833 | 887, 548 | 187,564 | passed |

Neither these runs nor `checks/promises` judge the following promises of [splitting.md](../docs/guide/splitting.md):

- An actor splits and merges by itself. No rule looks for that, and `checks/promises` splits no firm at all.
- A split actor merges and corrects itself after a forced recovery. Every run now ends with one that loses nothing (`nemesis/recovery.rs`). None loses batches, since the judge would have to excuse what the report lists.
- A split actor never overflows, and works with thousands of assets or hundreds of kernels.
- Requests are refused with 429 while a home's backlog is long, and a combined read with 503 while a branch is down. Such refusals are allowed, but not demanded.
- A combined read shows just what each batch that it names holds, and identical reads share one pass.
- A firm cannot learn another's balance, and an upgrade cannot change `beside`.

## Runs on one machine

Six kernels, on 5 nodes for groups of three and 7 for groups of five. *Attempts* are recorded and judged one by one. *Alongside* is
what `tidewater load` settled and checked. The 1,800 s runs had an 8-core machine, 16 desks and `--rate 1500`; the
first two shared it.

| Commit | Group, seed | Length | Faults | Attempts | Linearized | Alongside | Result |
|---|---|---|---|---|---|---|---|
| just before 2b93ae6 | 3, 1 | 75 s | 28 | 41,087 | 36,947 | 67,181 | passed |
| just before 2b93ae6 | 5, 1 | 80 s | 29 | 44,183 | 39,730 | 71,177 | passed |
| 2b93ae6 | 3, 23 | 400 s | 123 | 112,790 | 105,295 | | **failed**: a panic in two nodes' logs |
| 2b93ae6 | 5, 25 | 400 s | 126 | 112,288 | 103,909 | | **failed**: the same in one |
| 2b93ae6 | 3, 103 | 850 s of 1,800 | 280 | 468,700 | 436,880 | | **failed**: the same, so it was stopped |
| 2b93ae6 | 5, 105 | 850 s of 1,800 | 263 | 488,821 | 456,433 | | stopped with it, since the two had five such panics between them |
| 7ec5777 | 3, 103 | **30 minutes** | 581 | 1,086,934 | 1,067,833 | 2,415,301 | passed |
| 7ec5777 | 5, 105 | 1,595 s of 1,800 | 446 | 940,154 | 911,095 | | **failed**: a reported halt did not outlast a kill |
| fc44ed3 | 5, 7 | 75 s | 30 | 45,445 | 42,852 | 69,404 | passed |
| 7c1df7e | 3, 103 | **30 minutes** | 581 | 1,069,668 | 1,043,248 | 2,411,991 | passed |
| 7c1df7e | 5, 105 | **30 minutes** | 490 | 1,118,093 | 1,111,024 | 2,415,085 | passed |

The panic was raft-engine's, on a damaged log, and the node caught it and recovered. No other check failed in those runs, but their
final books were not judged. We could have taught the check to overlook a panic that is caught. We fixed the node instead, so that
"no panic in any log" stays a rule without exceptions: see [bugs.md](bugs.md), which also has a false alarm that the logs showed.

The forgotten halt needed a kill within a few milliseconds of the report, and came once, after some 100 others had halted as they should in that pair of runs. It too
was fixed in the node, and the runs were made again with the same seeds and load.

Those last two runs had these faults.

| Group | Kills (of all nodes) | Pauses | Clean stops | Partitions (one-way) | Wipes | Old disks | Damage | Divergences |
|---|---|---|---|---|---|---|---|---|
| 3 | 146 (36) | 72 | 40 | 212 (60) | 22 | 22 | 22 | 45 |
| 5 | 126 (37) | 58 | 26 | 186 (52) | 19 | 19 | 19 | 37 |

### With TLS, upgrades and moves

Three runs of b8ca3fc, of 21 minutes each, had an 8-core machine apiece, `--secure` and `--rate 1500`. No long run has been made on a later
commit, so the fixes to batch time, to a self-removed leader's reads and to streams that came after it have had none.

| Group, seed | Faults | Moves | Upgrades and rollbacks | Attempts | Linearized | Alongside | Result |
|---|---|---|---|---|---|---|---|
| 3, 103 | 335 | | 256 | 348,544 | 239,991 | 1,689,935 | passed |
| 3, 107, `--moves` | 172 | 85 | 347 | 452,009 | 386,587 | 1,703,587 | passed |
| 5, 105 | 327 | | 272 | 429,216 | 335,793 | | **failed to close**: the machine's disk filled |

The run on groups of five had all its faults, and then filled the 24 GB that were free, a minute into closing. We had allowed 0.4 GB a minute,
and it took 1; why it now takes more was not looked into. Its record, judged as far as it goes, breaks only *progress*, for not reaching its end. But its final books,
its replay and `tidewater load` were never judged, and the nodes' logs were lost, so it is no evidence that nothing saved was lost. It was not run again.

### After the beat

These short runs shared one busy machine. The faults do not include upgrades, rollbacks and moves.

| Commit | Group, seed | Minutes | Faults | Moves | Attempts | Result |
|---|---|---|---|---|---|---|
| 0e28572 | 3, 2509941405 | 4 | 77 | | 126,193 | passed |
| 0e28572 | 5, 2153672713 | 4 | 56 | 23 | 142,257 | passed |
| 7705e80 | 3, 2661458672 | 3 | 52 | 27 | 120,935 | passed |
| 7705e80 | 5, 937104437 | 3 | 56 | | 102,334 | passed |

### After the review's fixes

Two runs of a9dcc614, with `--secure --moves`, shared eight cores of a machine whose load reached 140. That left room for few faults. The first upgraded to a copy of
the same module under another hash, and the second to `apps/tidewater/next`.

| Group, seed | Minutes | Faults | Moves | Upgrades and rollbacks | Attempts | Trades confirmed | Alongside | Disk | Result |
|---|---|---|---|---|---|---|---|---|---|
| 3, 828370848 | 22 | 122 | 56 | 232 | 227,312 | 28,267 | 1,208,378 | 5.1 GB | **failed**: `tidewater load` |
| 5, 2650556697 | 21 | 63 | 32 | 172 | 179,942 | 18,938 | 1,257,155 | 9.6 GB | **failed**: the same |

Every other check held in both. The fault was the generator's: [it asked for unknown outcomes after their keys had expired](bugs/doubts-outlive-their-keys.md). So
these runs say nothing of the generator's own final books.

## Runs on separate machines

Twelve machines of one core held 12 kernels of 5 replicas, so each led a kernel, and a thirteenth ran `chaos record` for 600 s at
about 1,700 requests a second. Power loss dropped unsynced writes. All runs had the same schedule:

| Fault | Times |
|---|---|
| Power loss | 14: five of one machine, one of two, five of a whole group, three of all twelve |
| Partitions | 5, one of them one-way; the other four were given to the judge |
| A machine destroyed and replaced by an empty one | 2, each followed at once by a power loss in its group |
| A leader's clock 3 hours ahead, or 5 behind | 2, each with a power loss of its whole group meanwhile |
| A full disk | 2: one machine, which also lost power while full; and a whole group |
| Pauses | 2: one machine, and a whole group |
| Loss, duplication and reordering; disks held to 100 operations a second | 1 each, with a power loss meanwhile |

| Commit | Attempts | Linearized | Trades confirmed, in doubt, only refused | Batches' hashes | Alongside | Result |
|---|---|---|---|---|---|---|
| 2b93ae6 | 432,306 | 440,886 | 102,051; 253; 982 | 137,213 | 534,672 | passed |
| daf1d44: running ahead, two shards a node | 432,790 | 454,550 | 105,193; 260; 886 | 149,471 | 534,652 | passed |
| 7c1df7e: gathering, the halt's fix | 441,247 | 470,906 | 109,107; 276; 957 | 156,119 | 534,680 | passed |

All 12 kernels replayed from their first batch to every replica's hash. No node ended by itself, and none halted. No divergence
was injected here. The full disks stopped the archive and made nodes refuse input, but the *log* reuses its files and has a
reserve, so its own writes may never have failed. These runs are no evidence for that path.

## The runs on `b5a6c6c`

Thirty minutes each with groups of three and of five, with TLS and moves, passed on a busy machine. On `0611a37`, 1,500 fresh seeds and five minutes of each fuzz target found nothing.
