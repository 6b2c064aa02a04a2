# Checking the promises again

[The independent check](../checks/promises/README.md) passed all its 47 rules on `72f2b53`, in which a review then reproduced over a hundred bugs. Its clients sent only plain
trades, its keys never expired, and its firms never split. So its full run gained [four clusters and 13 rules](../checks/promises/README.md#the-hard-cases), written by people who wrote none of the fixes.
It later gained two more clusters and four rules, for [faults that last](#faults-that-last). Two further clusters and two rules judge what a vouch leaves, and floods of large messages. They first ran [on `3a9ff9e5`](promise-check-results.md#the-run-on-3a9ff9e5).
[promise-verdicts.md](promise-verdicts.md) has the verdict for each promise.

## The runs

Every node was a process of its own, built in the `dev` profile. The one machine had 32 cores and a load of 20 to 260.
The storm is an independent script that is not in this repository. It ran once in each of nine forms: plain, with keys that expire, with disks that fill, with two vouches, with a restore,
with 12 kernels, with an outside server that comes and goes, with deploys that are not repeated, and with clients that hang up.

| Commit | What | Result |
|---|---|---|
| `0967fa8` | `hard`, `mixed` and `vouched`, seed 514393 | No rule objected |
| `0967fa8` | The full run, which did not have `meddled` yet | 60 passed, 0 failed |
| `0967fa8` | The storm, in all nine forms and once more plain | All held |
| `0967fa8` | `meddled`; the pause of a split firm and the flood in their present form; `vouched` with its check of old firms | No rule objected |
| `987f6d9` | The quick run | 47 passed, 0 failed |
| `987f6d9` | The four hard clusters, seed 455295 | **`stays-up` and `recovers` failed** in `hard`. A paused node was ended by SIGHUP in the second in which the shell that had started the check exited. Later runs were detached from their shell. No other rule objected |
| `3aba332` | `hard`, `meddled`, and `vouched` three times | No rule objected |
| `a9fa1a2` | The full run, seed 493173 | **57 passed, 3 failed**: `notices`, `events` and `recovers`, all for the one reason below |
| `a9fa1a2` | The storm, in all nine forms | All held |
| `2be8676` | The storm, plain | It held |
| `716ca97` | The full run, seed 545858 | 60 passed, 0 failed |
| `716ca97` | The storm, in all nine forms | Eight held. **The one with two vouches had no verdict**: a resume was [wrongly refused](#the-refusal-on-716ca97) |
| `716ca97` | The storm with two vouches again, with another seed | It held. The refusal was not yet fixed |

The later runs were of builds by `cargo xtask build --quick`. All their clusters ran side by side on 16 of the cores, and the load was 40 to 450.

| Commit | What | Result |
|---|---|---|
| `ba1b7af` | The full run, seed 338390 | 60 passed, 0 failed |
| `de1bd30` | Seven of the eleven clusters, seed 321431 | **`damage` failed** in `three` and `five`: [a new bug](bugs/scrub-starved-by-checkpoints.md), now fixed. **`outages` failed** for `trades-pile-up`, whose fix came later. Ten more failed only for lack of the other clusters' evidence |
| `bb79001` | `besieged` and `beset` | Stopped half way, to make room for the next run. No observation had been wrong, and the records were not judged |
| `bb79001`, with the scrub's fix | The full run, seed 454188 | 64 passed, 0 failed |
| The same | The storm, in all nine forms, the plain one on five nodes; and once more with two vouches | All ten held. It does not judge waits. The longest were 12 s, and 42 s in one run with vouches, which was [the script's own](#the-wait-of-42-seconds). Repeats of known keys still got 429 |

No run of these commits saw a wrong answer or lost data. Fixes that came after `bb79001`, but for the scrub's, were in none of them.

## The run on f9b989a

This was a release build, with all clusters side by side at a load of 100 to 250. The seed was 496310, and the result **51 passed, 13 failed**. No rule saw a wrong answer or lost data.
Five clusters stopped early, and nine of the failures only follow from that.

| Where | What | Cause |
|---|---|---|
| `beset`, `meddled` | Nodes never met again after restarts, which in `meddled` also failed `rollbacks` | [A bug](bugs/slow-witnesses-keep-nodes-apart.md), now fixed. Slow links alone reproduce it. That it was the only cause here is likely, but not shown |
| `five`, `spread` | `goes-on` failed in `forget_by_old_disk` | [The check's mistake](replaced-tests.md#the-pause-for-a-copy-of-a-disk): it began a fault while a node was still demoted |
| `roomy` | `shape`: a sound call got 400 | [A bug](bugs/late-body-called-bad.md), now fixed |
| `besieged` | `costly-floods`: the flood had not arrived after two minutes | It was arriving steadily, at two notices a second, and 265 of 400 had come. The machine was too busy for that fault, which was left as it is |

So `dead-machines`, `detours`, `outages`, `key-rules`, `tidewater` and `http` were not tried on that commit. The full run was not repeated.
With those fixes, the storm held with two vouches and with keys that expire, with no wait over 10.1 s, and `forget_by_old_disk` passed on `three`.

Scripts that were written for one use then tried 34 promises that no rule judges, or judges only in part. [promise-verdicts.md](promise-verdicts.md) has each result, after "Tried once".
They found [a read with a revoked token](bugs/cut-off-door-reads-with-revoked-token.md) and [the loss of a halted replica's evidence](bugs/evidence-lost-at-a-kill.md), both now fixed.
None was added to the check. No run has had a link of little bandwidth.

## The run on b6ab516

This was a release build, with all clusters side by side on 32 cores, at a load of 50 to 200. The seed was 991386, and the result **62 passed, 2 failed**. No rule saw a wrong answer or lost data,
and no node panicked. Ten clusters ran to their end, among them four of the five that had stopped on `f9b989a`.

`beset` stopped in its second fault, `lead_from_behind_a_cut`, which failed `detours` and `recovers`. That fault cuts the link between followers of two kernels, and tells both to lead. It chose node 4 for kernel 0,
and node 1 for another kernel. But node 1 led kernel 0, so it was told to hand over to the one follower that it could not hear. It kept the lead, as [documented](../docs/internals/node.md): the preferred leader must be ready.
Node 4 said that it waited for a leader. Kernel 0 committed 6,200 batches in those two minutes, and clients had 6,496 answers, none a 503, with 12 attempts unanswered. The code that hands over has not changed since the fault was written.

So [the check was wrong](replaced-tests.md#a-handover-across-a-cut-link), and earlier runs had not drawn such a pair. With that mended, `beset` ran once more, alone, with the same programs and seed. It met all its six faults and reached its end.
No rule objected to its record: `detours` had 145 pieces of evidence, `dead-machines` 430 and `recovers` 86. The other clusters were not repeated, so the 40 rules that need them failed as never exercised, and `judge` with them.

Fixes of vouching, quotas, upgrades and the removal of a node came after `b6ab516`, and were in neither run.

## Cancels, waits, transfers and the business day

These features came with [four more clusters and ten rules](../checks/promises/README.md#clearing). The runs had quick builds, 32 shared cores, and data folders in memory.

| Commit | What | Load | Result |
|---|---|---|---|
| Just before `07b0d4f6` | The 13 older clusters, seed 966884 | Up to 240 | **`costly-floods` failed.** No other rule objected |
| `07b0d4f6` | The new clusters, while they were written | Up to 230 | `still-running` failed, since 202 was not built yet. The other objections were mistakes of the new check, listed below |
| `ac66a2ea` | The full run, seed 869987 | Up to 410 | **72 passed, 4 failed**, all because `beset` and `meddled` stuck. It took 10 minutes, 56 core-minutes and 6 GB |
| `ac66a2ea` | Those two alone, with the same seed | 270, falling to 80 | Both reached their end, and no rule objected |
| `ac66a2ea` | `calm`, with the new chain of payments | About 270 | **`plans` and `transfers` failed** |

No run found a wrong answer. The three failures:

- **A costly flood held up its neighbours.** All 400 costly notices ran before 20,000 cheap calls had ended, in two runs of two. On `ac66a2ea`, where admission had been mended, 36 did.
- **An older undo overtook a transfer's,** with no fault at all. Of 36 chains in which each payment spends what the last one brought, 23 stalled. A review found this, and the random plans could not:
  to rule out stalls, those that may fail credit nothing scarce. On `f791e81e`, which fixes it, the first 93 chains were all undone, a third of them under faults.
- **The check's own proxy collapsed** in two clusters with TLS. Nodes answered clients, but logged for two minutes that handshakes with peers went unanswered. The proxy starts six Python threads for each dial.
  The machine's threads rose from 6,000 to 15,700, until the proxy ran out of its 20,000 files. So this is put down to the busy machine. A proxy with one event loop, in a process of its own, should not do it.

The new check's mistakes were these. It expected `split` and `merge` never to fail, a callee's timeout to keep its code, a callee's task to name its request, and a payment to oneself to need no funds.
It took a repeated 202 for a request that still ran, and expected a close while a vouch's incidents were open.

Its first form also had little evidence for two promises. Under full load nearly every close meets an open trade, and nearly every cancel of a trade is too late. So `sparse` was added, and `judge` now fails
if no trade was cancelled, or no close succeeded while clients worked.

Scripts for one use tried the following on `07b0d4f6`, and the amounts were right each time:

- 218 closes among 3,263 brief plans, and four restores of exports that were taken among plans and cancels.
- Destroying the payer, payee or mover of a waiting or finished transfer. Undos that are refused and retried. Holds that an operator ends while others wait.
- Cancels after caught timeouts, forwards and leaked holds, and after the key window. Of 80 cancels that were open during another kernel's vouch, none was told `refused`.
- Transfers among 9,000 actors that fail or are cancelled, and 6,000 waiters at one split actor.

One result may surprise: a failure in the very crank that hears of a transfer takes it back, despite `point_of_no_return`. The request is then `failed` if that was called in the same crank, and `stalled` if earlier.

## The run on 94113f37

This was a quick build, with data on a real disk, on 32 shared cores at a load of up to 250. The seed was 7134, and the result **73 passed, 3 failed**. No rule saw a wrong answer or lost data.
Sixteen clusters reached their end. `52b17e8d` came later, and was not in the run.

`recovers`, `commands-once` and `rollbacks` failed because `meddled`, which has TLS, stuck as it had on `ac66a2ea`. After a storm's restarts its nodes did not meet for two minutes. **The check's proxy is the likely cause, but that is not shown.**

- Nodes still answered clients. But a plain 503 took the check's process about 200 ms, so that process was slow.
- Connections from the proxy were silent for 3 s, though a node speaks as soon as it has dialled. At the end a node logged only one in about ten seconds, where its peers redial about every three.
- On the same disks, with no proxy, the cluster served after 2 s. That was a restart, so it does not rule out a fault in a node's memory.
- Three more runs of `meddled`, with that seed and a probe through the proxy, tried to bring it back, and none did. Two had only two cores, and one of those also had 3 s of delay on every link for 12 s. Both reached their end, and no rule objected.
  In the third, busy threads starved the proxy for 30 s. Its three round trips then took 0.9 s, and 0.1 s afterwards. That run was stopped early.

So `meddled` has stuck in both of the last two full runs. Next, give the proxy one event loop in its own process, and record such a probe.

### A payment that could still repeat

A review of `9a69f38e` had the old program pay after an export's cut, upgraded and restored that export, and sent each request again. All five runs agreed.

| The request's key | The payment |
|---|---|
| A UUIDv7 from a right clock | Was withheld |
| A UUIDv7 from a clock that was five minutes fast | **Was made again under a new key, with no incident.** `52b17e8d` fixes this, by reading and by its own test |
| Text | **The same.** No restore can tell such a request from a new one, and the page on upgrading now says so |

By reading, two narrower cases remain. A fast clock's UUIDv7 still passes for new after a *forced recovery* in format 5, since `keys_lost_until` has no such allowance.
And format 5 admitted keys from a whole window ahead, which is more than the 15 minutes allowed for if a longer window was chosen.

### Promises that the list lacks

PROMISES.md was compared with most pages of the guide and of operations. It has no row for these:

- Old code never loses a field that newer code added, and adding an optional field needs no migration.
- A call to another server keeps its key through a restore within a format. A repair that may repeat lost work gets `may_repeat`.
- A restore revokes all earlier tokens. A client never reaches another cluster unnoticed.
- A node that is short of memory refuses requests that grow the state, and goes on.
- A feed is read only within a scope, and as `authorize_feed` allows. One from a time before the upgrade gets 410.
- A snapshot can be read, checked offline and restored. The index can be deleted and is rebuilt.
- The list of actors is complete, or fails.

### The reproductions

Of the 39 Python scripts for the bugs of `c45a34cd`, all but `cold-start-collapse` were run on this build. In 24 the bug is gone, and none shows.
Fourteen prove nothing, since [their sources no longer build](rerunning-reproductions.md). `ts-locale-ignored` passes because its source is refused, which is that bug's fix.

## The run on 52b17e8d

This was a quick build, with [the new proxy](replaced-tests.md#the-proxy-of-the-full-check) and the seed that had failed, 7134. It ran once, and the result was **76 passed, 0 failed**.
An independent check read its records and logs. All 17 clusters reached their end, and no node panicked. In `meddled`, none of the check's waits took over 10 s.

The link faults did bite. While a node was cut off, deaf or dumb, all 445 answers that it gave to new requests were 503, and the other nodes gave 2,666 with 200. The nodes of `meddled` logged 62 silent peers and 115 lost connections.
Slow links raised the median call in `calm` from 40 to 107 ms. In `command_over_a_slow_link` the leader found the slow node silent each time, but the resume was answered in under half a second, probably through a relay.

**One pass does not prove that the old proxy was the cause.** The old one had also passed that seed when `meddled` ran alone. And the load here averaged about 45, where it had reached 250 and 410 in the two runs that stuck.
The check still records no probe through the proxy, so another such failure would be as hard to explain.

## The wait of 42 seconds

The storm gives up on a call after 25 s, so it can report an answer after 42 s only if its own process has stood still for at least 17. Its log shows that: steps that take a second took a minute,
and 13,042 of its own remedies timed out. So that figure says nothing of the nodes.

By reading, a call's limit runs from before its body and its actor's type are waited for, and the node's loop, which runs no actor, ends it. Only a secure node that has just started or woken
waits beforehand, for about two seconds. With a limit of 3 s, the latest of 7,779 answers through kills and cuts took 3.1 s. In the full run above, the latest from a node that was not paused took 5.4 s.

## The failure on a9fa1a2

`cut_between_leaders` cuts the link between two leaders, restarts the followers that carry their packets, and tries again unless both leaders have stayed. In `roomy`, whose groups have five replicas,
a leader changed in each of 15 tries, and after two minutes that cluster's story ended. So its feeds and books were not read at the close. Every call across a cut link was answered.

The load was about 150, and the call after each restart took 5 to 17 seconds. The followers that are killed are a majority, so a slow restart makes their leader step down. But one kernel
also changed its leader every two seconds for a while. That was [an old bug](bugs/leaders-never-stay.md), which is now fixed. The fault was left as it is.

## The refusal on 716ca97

A resume came about 0.2 s after its vat's pause had been logged, and got 409 `overtaken`, which ended the script. No later command for that vat is in the logbook.

All that a connection brings counts as being as old as its node's absences since it was opened. Over a second, commands get a 503 that asks for a new connection.
Below that, they are dated too early, so a pause that came before them seems to have come after. `fresh-command-called-overtaken` forces this, and gets the same answer.
That it was the cause in the storm is likely, but not shown.

The refusal has no effect, but the operator must give the command again. It has [since been fixed](bugs/fresh-command-called-overtaken.md).

## The new rules can fail

Every full run plants lies in its own records, at least one for each rule. The hard cases were also run on `72f2b53`.

| Rule | On `72f2b53` |
|---|---|
| `late-copies`, `short-keys`, `sagas`, `split-books` | Failed: the calls that had waited in a paused node ran twice |
| `typescript` | Failed: records lost their number keys behind a 200. That also failed `vouches` |
| `split-reads` | Failed: reads of one firm disagreed on the order of its trades |
| `commands-once` | Failed: a late resume lifted a later pause, both over a slow link and from a paused node |
| `rollbacks` | Failed: the old clerk misread the new one's messages. For this run the clerk avoided the bugs of TypeScript |
| `full-disks` | Failed: sound logs were called damaged, and the kernels stayed shut |
| `replaced` | Failed: the old machine ran on |
| `frozen-firms` | Failed: the firm spent while it was paused. A first form of its fault passed, since each trade was too large for the rights that a branch had |
| `costly-floods` | **Passed.** It judges no time, so it does not see `hot-actor-starves-neighbours` |
| `vouches` | **No bug of vouching failed it**, there or on `0967fa8`. Its gap falls at random, where their reproductions choose what is lost |

## Faults that last

The older faults were undone after a second or two, so work that stopped while a majority was up went unseen. In `besieged` and `beset` a fault stays until the work that it must not stop is done.
These were also run on code from before each fix.

| Rule | Before the fix |
|---|---|
| `dead-machines` | Failed on `ba1b7af`: a node that had restarted never became ready. Its other half, that an old disk beside a returning member stays silent, has failed only on a planted lie |
| `detours` | Failed on `83860ff`, both for a leader that only its followers reached and for two new leaders. Two earlier forms of that second fault changed only one leader, and passed |
| `outages` | Failed on `83860ff`: all 10,150 trades were saved, where 200 now are. Unrelated trades went on even there, so it does not see `healthy-kernel-refuses-all` |
| `true-status` | Failed on `83860ff`: the follower went on saying `serving` |
| `costly-floods` | Its new rush failed on `a59e829`: all 400 costly notices ran before 20,000 cheap calls had ended. On `83860ff` 76 did |

The fault whose links flap was not tried on older code. It judges no time, so it would miss waits of a few seconds. No fault sets a flood of timers, or slows one entry for over two seconds on purpose.

## What this does not show

The hard cases are not in the quick run, which stays as long as it was. Some of them wait out a key window, and they have not been run often enough to say that they never fail by chance.

The check forces none of the bugs that are still open, so a run that passes says nothing of those. Their own tests show them.

## The run on 0a256747

After the last change to the product, a fresh seed, 667785, gave **68 passed, 8 failed**. All eight come from `spread`, which stuck on [a new bug](bugs/repaired-halt-comes-back.md) and so did not reach its end.
No rule saw a wrong answer or lost data. It was not run again, and no independent check has read its records.
