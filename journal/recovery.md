# One recovery: cut and redo

## The problem

After `crank vouch`, one kernel had gone back and its peers had not. The kernel then guessed what its lost batches had done, from what its peers remembered, and listed the halves for an operator to mend.
Each new feature broke that guess. Five known bugs had the manual's own repairs pay twice or take back money that was lost already, and transactions would have needed yet more of it.

## The options

| | The books balance | Healthy kernels | Special code in the kernel |
|---|---|---|---|
| Keep the vouch, and name each repair by the change that it mends | After repairs by hand | Keep serving | About 3,400 lines |
| Go back to a consistent cut, as a restore did | Always | Lose confirmed requests, in silence | None |
| **Cut, and redo what lay beyond** | Always | Stop until it is accepted | About 150 lines |

Only the last was built. The vouch was deleted first, so that transactions were never written around it.

## Decisions

**A changed answer throws the whole pass away, unless it has left nothing.** The sketch had a transaction commit only with its first answer, which needs a hook in the commit, and does nothing for a workflow.
Starting the pass again with that request at the end needs no hook, and gives workflows the same promise. At first every changed answer did that, with three tries for each. A test then found revoked trades that the final books could
have paid for, and thin funds took a pass for each round of changes. But a transaction that is refused has left nothing but its key. So the kernel now frees that key, and the same pass tries it again at the end, until no more succeed.

**Waves of requests that do not conflict.** The first redo ran one request at a time, since requests that run side by side can give the same answers in another order, and leave another state. Three ways to do better were weighed:

| | Keeps the order | Cost |
|---|---|---|
| One wave for each set of batches that have not heard from each other | Not within a root's batch, where a local transaction overtakes one that travels | Four times as many batches as at first, each behind a barrier |
| The root commits in the script's order | Yes | A hook in the commit, and waits that hold locks |
| **Log which actors each request uses, and order only those that conflict** | Yes, and the redo's own log checks it | A branch for each run of a handler, and another pass if lost batches hid a conflict |

Changes of amounts must not count as conflicts, or the largest firm would put a sixth of all trades in a row. They commute as long as none is refused. So an actor is ordered only once its escrow has refused something, in the first run or in any pass.
Retrying the refused ones without any order would be wrong: a later debit can take the funds of an earlier one, whose credit the next deposit needs.

**Old events are published again, and new ones muted.** Telling readers to rewind to the cut would have been simpler, but a reader that ignored it would book every redone trade twice. With an echo in the place of each batch that is given up,
no cursor, index or client had to change. Feeds give the redo a time that is ahead of the kernel's own, which must go back for timers. Nobody knows the events of lost batches, so a reader whose cursor has passed those gets one notice for all of them as it resumes.

**A text key's calls are withheld until an operator ends that.** The withholding used to end after one key window. But a look-up cannot find a key whose batch is lost, so a later repeat paid outside again. The simulator found that as soon as it went on after a recovery, on a seed with long absences.

**The echo holds the old batch.** The old batches used to lie in a folder beside the first export, which no later export had. In the history, any auditor can check an old receipt by running them. That about doubles the size of the redone stretch.

**Times and seeds are recalled by name.** Each run of a handler is named by its task's lineage and progress, which a redo gives again. That serves transactions, plain methods, workflows and timers alike. A run in a lost batch has nothing to recall.

**A rejected workflow is told by what it left.** Its answer is an ordinary result. Not running every request that left nothing would be wrong, since one that set a value to what it was must set it again. So it must also have met an escrow's refusal.
Its writes are summed by a hash that is linear in each integer, so that a count which goes up and down again adds nothing, even if others change it in between. If some of its calls ran in lost batches, it is run.
If it then answers otherwise, it keeps its first answer only where its method has given those very bytes when it was rejected, and never when it left something. That is an inference, and the alternative is to revoke it.

**Rehearsals put right what lost batches hide.** With thin funds, workflows were revoked although every request survived, for four reasons:

| Cause | Remedy |
|---|---|
| A workflow stood ahead of one that had paid for it in a lost batch. Put at the end, it starved others, until those that were left waited for each other | A pass that is thrown away sends it again under other keys, as soon as one of its actors is used. It takes the place at which it succeeds |
| A workflow that was under way at the cut ran ahead of all others | The cut moves back before it |
| Half of such a workflow seemed to leave something, so its answer no longer counted as a rejection | Those are no evidence |
| No surviving run had given the bytes of some rejection | Another such pass sends that workflow until the funds run out |

Reading the order from packets would not do: a batch's number says nothing of the order within it, and a packet that is sent again names a later one. A rehearsal only proposes, and an ordinary pass must bear it out.

**Open transactions are withdrawn.** Left to finish at the cut, they would run ahead of those that were decided before them, and with thin funds be rejected. So they are aborted, and their keys freed for their turn.

**Requests that were queued at the cut are refused, and redone from their notices.** The script is made from what was admitted, and not from what was logged, so one that was logged long before the cut is not missed.

**The install is a restore.** Each node gets an export of its kernels, sets its folder aside and founds every group anew. Rolling logs back in place would have needed a checkpoint before the cut on every replica.
The price is that the whole history is copied: to the machine that runs the command, to each replica, and to the new generation's store.

**Every node is sealed or named.** The sketch asked only that the sealed replicas overlap every majority. But all nodes need the new history anyway, and this rule needs no knowledge of any group's latest members.
A paused process still takes connections, so `--dead` tries the port and not the API. It also [asks through the store](bugs/k6-old-cluster-runs-on.md).

**The hash covers the whole new history,** so that of a plan holds only while nothing runs. A hash of the report's lists alone would not notice a source that went missing between the review and the install.

## Numbers

`crates/kernel/tests/kernel/recovery.rs` sends 300 trades among six firms on three kernels, with lost, repeated and reordered packets, and takes away the last two thirds of one kernel's log.

| Answers that change | Trades as transactions | Trades as workflows |
|---|---|---|
| Every request survives, ample funds | None | None |
| Every request survives, thin funds, five seeds | None | None |
| A third of the requests are lost, ample funds | 0 of 144 | 0 of 140 |
| The same with thin funds, three seeds | 41 of 134, 46 of 130, 28 of 144 | 54 of 129, 51 of 131, 25 of 136 |

Thin means ten shares and ten in cash for each firm, with trades of one to six. The books are exact in every run, and the final books cannot pay for any transaction that is revoked.

The workflows in the last row were 70, 63 and 63 while rejected ones ran again. They were 49, 50 and 23 before rehearsals, which favour earlier workflows over later ones.
In the second row they were 0, 8, 13, 1 and 0 of about 204 before rehearsals. Of the seeds 1 to 140, no answer now changes in 137. In each of the others, one rejection is listed as revoked.

### Real clusters

`bench/run recover` has the rows. These are small runs of an unoptimised build, on a machine with twice as much work as cores, so only CPU times mean anything: 10 kernels, 5,000 trades a second for 10 s, clearing skew, one run each.

| Row | Redone | Answers changed | Passes | CPU of `--accept` | CPU of the nodes | Its memory |
|---|---|---|---|---|---|---|
| The survivor has everything; no kernel moves back | 0 | 0 | 1 | 9.8 s | 18 s | 257 MiB |
| Cut back to the start, ample funds | 50,304 | 0 | 2 | 21.6 s | 25 s | 495 MiB |
| The same at 10,000 a second for 15 s, on a larger market | 149,815 | 0 | 1 | 32.4 s | 58 s | 965 MiB |
| Cut back, thin funds | 49,922 | 0 | 2 | 25.9 s | 35 s | 531 MiB |
| The last second is lost, ample funds; 685 lost requests are named | 4,093 | 0 | 2 | 19.1 s | 20 s | 307 MiB |
| The same with thin funds; 540 are named | 4,240 | 11 | 2 | 18.7 s | 22 s | 324 MiB |

The books were exact in all. With only the shared store left, 0.82 s were missing, and each kernel lacked no more than its `crank_archive_lag_seconds` had said, which was at most 0.72.

A redo of 240,000 trades on five kernels took about 2,800 batches on each, and 43 s of CPU in 16 s on six threads. Its profile is that of ordinary batches. Each round is a barrier, so under heavier load from others the same work took 40 s.

The full size of six million trades has not been run. The command holds about 5 KB for each request beyond the cut, which is 30 GB for that minute, and too much for ten such minutes on one machine.

## What is left

[Later work](redo-order-and-speed.md) has changed the order, the waves and the install, and has closed most of this list.

- One-way messages and workflows' steps are redone with their requests, and not at their own moments. A request that ran in between, and whose answer shows it, is revoked: `a_request_that_has_overtaken_a_message_keeps_its_answer`.
  The moments of those that ran in surviving batches are known. The kernel would have to hold each message until the script releases its lane, and footprints would have to be those of deliveries. For one that ran in a lost batch and sent nothing, no moment is known.
- A client's record does not say whether its call was rejected, so each is put on trial. With whole logs and thin funds, 84 of 287 added requests were rejections and became revoked, and so did one surviving trade. With only the settled ones none did.
  A failed trial would have to give its answer, so that records with those very bytes could keep them without running.
- A request that a lost batch admitted and answered, and of which no other kernel heard, cannot be named. Neither can a transfer, which runs no handler on its parties' kernels.
- The search for workflows' places is greedy, so nothing proves that it always finds an order. A rejection in a lost batch is recognised only if an escrow's refusal brings it about.
- A workflow's crank that ran in a lost batch gets a new time and seed, so an answer that shows them is revoked.
- Requests that change one actor's fields, and workflows that hold a scarce amount, are redone one wave each.
- The command keeps every request beyond the cut in memory.
- The install copies all history, and every replica runs the redo again.

## Late withdrawals, and clocks that jump

- A transaction's withdrawal can end after its turn in the script. It was then never redone, and had no answer though it was confirmed as saved. Those are now looked for again at the end of each pass. Seed 25 of `simulate --programs --with majority-wipe` found it.
- The redo stopped at every timer between two steps, so a recurring timer and a jump of the clocks kept it busy for as long as anyone waited. Once it has stopped more often than there are surviving batches, it doubles its stride at each stop. Seed 4 of `--transfers` found it.

## Requests that are left waiting

A redo could leave a request queued at a paused vat. It was then listed as running, or not at all, and could answer otherwise after the resume. It is now put off like one that has answered otherwise, and in the end revoked.
So is the second use of an expired key, if the redo takes that for a repeat. Seed 90 of `outside` found both.

A revocation was refused if the request's key had grown older than the window by the end of the redo. The report listed the request, but the history gave it no answer. An answer is now recorded whatever its key's age.
Seed 25 found it. A request that is to run is still refused for that age, and so revoked.
