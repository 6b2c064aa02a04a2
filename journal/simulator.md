# The simulator: how to know what is true

**The problem.** The promises are about what is durable and what was agreed, and a checker that asks the nodes about those inherits
their bugs. It also had to be fast enough that 20,000 seeds are a matter of minutes, since the rarest bug so far took 30,000.

All times here are from a shared machine under heavy load. CPU time is the figure to trust.

## The judge

| Option | Built? | |
|---|---|---|
| Take the log from the nodes' commit index | no | Blind to an ack before a sync, which is the bug that it is there for |
| Search clients' histories for a linearization | no | Needs a model of each app, and sees a lost write only if a later crash and a later read expose it. Every answer names its batch, so no search is needed. The check of real processes does this instead |
| Derive commitment from the disks by Raft's rule | no | An entry on a majority is not yet committed unless its term was current, and the term is in a label that only the node reads |
| **Pin a batch when something rests on it** | yes | When an answer leaves, its batch must be synced on a majority at that moment, and may never change |

Pinning is why the two durability bugs below fall to the first seed, with no crash at all. A node keeps its credit for a sync when its
disk is wiped, as its ack may still be on its way; that weakens the check only for disks that the fault model writes off anyway.

Claims about contents are checked at the end, in one replay, because a read may name a batch that a live reference would have left
behind. The price is that a run goes on after its first false word, so the audit is held even when a run has died of something else,
and its finding is printed first.

The replay began as one kernel that never stopped. It caught a restore bug once in 2,000 seeds, when two replicas happened to load
the right checkpoint, and could say only that a hash differed. It now has a twin that is restored at *every* checkpoint.

## Speed

A seed takes about 70 ms of CPU, for 26,000 steps and 12 simulated seconds (25,000 seeds in 29 CPU minutes).

Tidewater's module was 886 KB, and a kernel's other state is a few KB. Every replica would hash it, compress it twice and send it
about, and checkpoint layers are merged only once they outweigh the oldest, which they never would. So 49 seeds in 50 deploy a
21-byte token that the sandbox takes for the module. That was decided from the sizes; a sweep with the real module in every seed
was not timed.

One seed of 320 nodes (64 kernels x 5) took 2.3 s of CPU and 150 MB; one of 1,000 nodes (1,024 x 3) took 19 s and 460 MB. Both had
kills and power losses, and no more clients than a small seed. The simulator does not yet count packets for each node.

## Planted bugs

`cargo xtask planted`, from seed 0, on 0387a6e. A search ends after 20 failures, so the rates
are rough.

| Bug | Seeds to the first failure | Failed / run | The first was caught by |
|---|---|---|---|
| Answering before commit | 1 | 32 / 51 | the ledger |
| Acknowledging before sync | 1 | 26 / 52 | the ledger |
| No stream deduplication | 5 | 24 / 301 | the market: a firm is left with a hold |
| A stream ack before commit | 1 | 42 / 73 | a packet ahead of its sender's durable log |
| A checkpoint omits keys | 1 | 43 / 61 | the twin |
| A checkpoint omits lanes | 12 | 25 / 237 | the twin |
| A deposed leader's read | 677 | 8 / 5,000 | a read older than what a client had seen |
| A wiped replica votes | 61 | 20 / 2,693 | a replica that halts with no cause |
| A gate that ignores hashes | 1 | 20 / 294 | the replay |
| A refused forward is taken again | 215 | 21 / 2,463 | refused, yet admitted |
| A leader trusts its own clock | 3 | 22 / 220 | batch time |
| A restart ends a halt | 3 | 21 / 934 | the halt |
| A log is cut before history holds it | 1 | 35 / 55 | the histories |
| A request without a leader waits for ever | 1 | 28 / 60 | the time limit on every attempt |

None survived, but the deposed leader is weak. It needs a leader that does not know, a client that goes to it, and a poll before the
news arrives. It began at 7 in 5,000. Sending clients to whoever still claims to lead, to look for what was just answered, made it 20
in 3,880. Then reads began to ride on batches, which the planted bug does not touch, and it fell to 10 in 5,000, probably for that reason; letting clients reach
a suspended machine before its peers do brought it to 20 in 4,879. It has since fallen again, for a reason that was not sought. CI's 300 seeds would miss it, so a story tells it as well.

## What was wrong with the simulator

- **Healing everything hid a class of bugs.** A cluster that waits for one missing node passes if that node always returns. The siege
  was added for that, and found a leader that would not hand over.
- **A fixed minute to come to rest** failed a flood that was making steady progress through a window of two messages. The minute now
  counts from the last *new* message on any stream. There are finitely many, so a livelock still fails.
- **I put a real bug down to the fault model.** One damaged log shut a group that was still being founded, and I stopped damaging logs
  at that stage. The model check of rejoining found the same case and fixed it, and the exemption is gone.
- It twice broke its own rule of a minority (a drill still armed when a siege began; a node left draining), and its clients at first
  waited for ever on a paused node.
- I expected the tiny limits to produce false alarms. Two looked like it (an 11 KB budget for sealed checkpoints, and one request to a
  batch), and both were loops that production can enter at a larger size.

## What it missed

The simulator has its own log and its own routing between shards, so a bug in the real ones is out of its sight. One lost data: the
real log skipped retried writes by an id that shards had made ambiguous. A test with a real full disk found it.

## Where it stands

Seeds 410,000,000 to 410,019,999, never run before, pass on 299d05e, and reach every probe. The rarest are a caretaker leader (22
seeds), a replica with no checkpoint to be had (37) and an abandoned transfer (71).

| Earlier sweep | Failed |
|---|---|
| d95bf2a, 20,000 from 400,000,000 | **One**: 400001658, a suspended leader's late time. 299d05e is its fix in part, and [batch-time.md](batch-time.md) has the rest |
| 4b6435c, 20,000 from 200,000,000 | None |
| Two on earlier builds | Five of 30,000, and one of 25,000 |

Three sweeps of five found something, so more seeds would probably find more.

## After membership, upgrades and couriers

| Sweep | Failed |
|---|---|
| 36733ce, 20,000 from 1799091514000000 | **Three**: a stale figure for history, a drifting batch time, a lead passed back and forth |
| bf00532, stopped early, from 1799091798000000 | **One**: a late batch time after a sleep |
| With those fixed, 20,000 from 1799092089000000 | **One**: a stale read from a leader that had removed itself |
| 29fc80d, 20,000 from 1799092458000000 | None, and every probe was reached |

Each is in [bugs.md](bugs.md), and passes since its fix. One clean sweep after three that were not is thin evidence.

## Six bugs that it missed

A review reproduced six bugs that 20,000 seeds had passed, because no seed came near them. The simulator gained an operator, oversized
input, the frame limit, stuck archives, absences of hours, text keys that expire, and work after a forced recovery. Each fix is now
reverted in a planted bug. These rates are from seed 0, in the dev profile, just before the fix for seed 879.

| Planted bug | Seeds to the first failure | Failed / run | Caught by |
|---|---|---|---|
| `copy-outlives-its-key` | 1,253 | 3 / 3,000 | one key is two requests |
| `repair-parks-another-vat` | 333 | 5 / 1,000 | a vat parked for no reason (4), and the twin (1) |
| `absent-kernel-misses-release` | 10 | 2 / 1,000 | kernels end on different versions |
| `slow-archive-stops-checkpoints` | 85 | 24 / 1,000 | the bytes between two checkpoints |
| `slow-archive-keeps-whole-log` | 813 | 1 / 1,000 | the bound on a replica's log |
| `names-not-counted-in-batch` | 589 | 1 / 1,000 | the frame limit |
| `write-off-counts-foreign-reply` | 678 | 1 / 3,000 | the kernel's panic |

All but one are too rare for CI's 300 seeds to be relied on, and the last may escape 5,000 seeds after a change. Each has a test of its own.

- **The hour passes in an instant**, while every node is off. To live through it would take 36,000 heartbeats a group, and to make it a
  setting would have changed production code for a test.
- **The frame limit is not scaled down**, since the sizes of values and packets are constants of the rules. One seed in ten pays for real megabytes.
- **The late copy was not found at first.** It needs a pause between two queued copies. Clients now repeat a whole pipeline, and seeds
  whose keys expire have short batches.
- **My first bound on the log was wrong.** It asked that a replica cut what any past majority had archived, but during a move the new group must
  have it too. It now counts what another replica has cut.
- **Under a very low `runaway_backlog`, vats can be parked on each other** until an operator resumes them, and the clients that wait for them can fill
  the node that the operator needs. The simulated operator therefore tries a full node again.

The new workloads found one more bug, seed 879 in [bugs.md](bugs.md).

## Split firms

The replay runs the same escrow library as the cluster, so it cannot see that library's mistakes. The market therefore judges from the trades alone.

| Option | Built? | |
|---|---|---|
| Follow each leg through the replay's deliveries | no | Exact, but it would have to know the library's rows and messages, and would share its mistakes |
| **Bound each firm by the trades that had ended and those that were open** | yes | It needs only the outcomes, and when batches were cut. It is weaker while many trades are open |

Exact funding needs no check of its own: if a firm has all that its trades will take, no set of open trades explains a rejection. The replay is
still watched for probes, and each combined read is computed again at the batches that it names, which takes up to three more replays of the logs.

A burst of 1,000 changes a second would make seeds many times longer, so the simulator's Tidewater splits above 16. Of 1,500 seeds from 1,000, 1,049 split a
firm by hand and 315 by the rule, 74 merged by the rule, 172 merged with open holds, 473 recalled rights, 275 topped a branch up, 288 ended a hold at the home,
968 answered a combined read and 94 read the branches again.

These rates are from seed 0, in the dev profile.

| Planted bug | Seeds to the first failure | Failed / run | Caught by |
|---|---|---|---|
| `recalled-rights-counted-twice` | 4 | 20 / 168 | a settlement that the firm could not afford |
| `refusal-before-rights-return` | 3 | 20 / 219 | a rejection that nothing explains, 6 of them with exact funding |
| `read-counts-merged-branch-twice`, which fences have made harmless; `fence-holds-nothing` and `read-misses-closing-branch` replace it | 41 | 3 / 400 | a read that no set of trades gives |
| `held-up-call-is-logged` | 37 | 8 / 793 | a timely repeat that ran again |

The 24 earlier planted bugs were run again with this workload, on `eccecf9` in the dev profile, each until its first failure. So no rates were measured.
The simulator found 23, and each of these seeds passes without the bug.

| Seed that found it | Planted bugs |
|---|---|
| 0 | `ack-before-sync`, `answer-before-commit`, `checkpoint-omits-keys`, `checkpoint-omits-lanes`, `door-waits-for-ever`, `gate-ignores-hashes`, `log-cut-before-history`, `stream-ack-before-commit` |
| Below 50 | `leader-trusts-its-clock` (3), `halt-forgotten` (4), `joint-counts-one-half` (4), `forward-taken-twice` (7), `absent-kernel-misses-release` (9), `no-stream-deduplication` (15), `rejoin-trusts-own-members` (31), `slow-archive-stops-checkpoints` (48) |
| Later | `dismissed-before-history` (226), `wiped-replica-votes` (408), `repair-parks-another-vat` (416), `deposed-leader-reads` (671), `slow-archive-keeps-whole-log` (915), `names-not-counted-in-batch` (1,184), `copy-outlives-its-key` (1,246) |

**`write-off-counts-foreign-reply` was not found** by seeds 1,000 to 4,999, nor in a minute's search from seed 0. It needs another kernel's reply to be queued at a forced
recovery, and the drawn faults make that too rare. A patch may now name the faults that its seeds get, and this one names `majority-wipe,paused-vat,rollback`.
With those the twin found it in 2 of 369 seeds (299 and 353, in the dev profile), and both pass without the bug. An ordinary sweep would still miss it.

| Sweep | Failed |
|---|---|
| 2,500 from 1799107652000000 | **Six**: three repeats that ran twice, since fixed, and three clusters that did not work or rest after a forced recovery |
| With that fix, 3,000 from 1799107887000000 | **Three**, all after a forced recovery. Every probe was reached |

Both are in [bugs.md](bugs.md). The second is not fixed.

## After the beat

| Sweep | Failed |
|---|---|
| `0e28572`, 20,000 from 1799119603000000 | None, and every probe was reached |
| `7705e80`, after the fix to relays, 4,000 from 1799120495000000 and 5,000 from 1799120671000000 | None |

No seed met the bug in relays, since no siege cuts the link between two leaders. Three planted bugs no longer applied, and were written anew. On `0e28572` the simulator found
`absent-kernel-misses-release` at seed 9, `slow-archive-stops-checkpoints` at 33, `write-off-counts-foreign-reply` at 60 and `stream-ack-before-commit` at 0. Each seed passes without its bug.

## On the kernel with cancels and transfers

An independent check ran all 34 planted bugs on `ac66a2ea`, each until its first failure. To save 33 builds it wrote them by hand into one program, each behind a switch, and did not use `cargo xtask planted`.
**All were found**, and each of these seeds passes without its bug.

| Seed that found it | Planted bugs |
|---|---|
| 0 | `ack-before-sync`, `answer-before-commit`, `checkpoint-omits-keys`, `door-waits-for-ever`, `forgotten-undo-called-failed`, `log-cut-before-history`, `stream-ack-before-commit`, `undo-lost-at-branch`, `wake-up-lost` |
| Below 50 | `rollback-runs-new-message` (2), `voter-runs-on` (2), `checkpoint-omits-lanes` (3), `gate-ignores-hashes` (4), `joint-counts-one-half` (4), `recalled-rights-counted-twice` (4), `repair-parks-another-vat` (4), `absent-kernel-misses-release` (9), `fence-holds-nothing` (13), `refusal-before-rights-return` (13), `no-stream-deduplication` (15), `dismissed-before-history` (23), `copy-outlives-its-key` (28), `leader-trusts-its-clock` (29), `write-off-counts-foreign-reply` (31), `slow-archive-stops-checkpoints` (33), `wiped-replica-votes` (44) |
| Later | `read-misses-closing-branch` (60), `forward-taken-twice` (63), `halt-forgotten` (73), `rejoin-trusts-own-members` (229), `deposed-leader-reads` (291), `slow-archive-keeps-whole-log` (334), `held-up-call-is-logged` (424), `names-not-counted-in-batch` (661) |

Seed 13 finds `fence-holds-nothing` only as work that never ends. Seed 16 finds it as a wrong read.

| Sweep on `ac66a2ea` | Failed |
|---|---|
| 1,500 from 0; 60 of `--sagas`; 460 with `--cancels`; 460 of `--transfers` | None |
| 1,000 from 5,000 with `--only kill,pause,partition,one-way,partial-partition,move,reordering,duplication,echo,slow-disk,slow-runs,power-loss`. 746 read a split firm, and 302 had to make a pass again | None |

Three further bugs were planted in the fences that wait for no commit, and were given those faults. `read-shown-unproven` fails the first seed, and is kept. **2,000 seeds missed the other two**: a home's leader that
proves another term's batch, and a home's answer of another batch than it named. So each has a test of its own: the story `only_the_leader_that_named_the_homes_batch_can_prove_it`, and `fences_wait_neither_for_the_check…` in `combined/tests.rs`.

## 24,000 fresh seeds on `02115f9e`

None failed: 20,000 from 81000000, 1,500 with `--sagas --cancels` from 82000000, 1,500 with `--transfers` from 83000000, and 1,000 with `--sagas` from 84000000.
But `--probes` failed, since none of them reached `loss_known_only_in_memory`. Why not was not looked into.

On `0a256747`, after the last change to the product, [one](bugs/no-reopening-in-mid-move.md) of 20,000 more from 85000000 failed.
