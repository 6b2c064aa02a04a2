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

**The echo holds the old batch.** The old batches used to lie in a folder beside the first export, which no later export had. In the history, any auditor can check an old receipt by running them. That about doubles the size of the redone stretch.

**Times and seeds are recalled by name.** Each run of a handler is named by its task's lineage and progress, which a redo gives again. That serves transactions, plain methods, workflows and timers alike. A run in a lost batch has nothing to recall.

**A rejected workflow is told by what it left.** Its answer is an ordinary result. Not running every request that left nothing would be wrong, since one that set a value to what it was must set it again. So it must also have met an escrow's refusal.
Its writes are summed by a hash that is linear in each integer, so that a count which goes up and down again adds nothing, even if others change it in between. If some of its calls ran in lost batches, it is run.
If it then answers otherwise, it keeps its first answer only where its method has given those very bytes when it was rejected, and never when it left something. That is an inference, and the alternative is to revoke it.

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
| Every request survives, thin funds, five seeds | None | Some, from the first seed on |
| A third of the requests are lost, ample funds | 0 of 144 | 0 of 140 |
| The same with thin funds, three seeds | 42 of 134, 46 of 130, 28 of 144 | 70 of 129, 63 of 131, 63 of 136 |

Thin means ten shares and ten in cash for each firm, with trades of one to six. The books were exact in every run that was checked to its end. Nothing checks that each revoked trade truly rests on a lost one.

No recovery was timed under a heavy load.

## What is left

- The furthest log may end in a deposed leader's batches. If no peer has heard from the committed batches of the same numbers, nothing shows that. A reader who has had their events is then not told to take them back.
- A request that a lost batch admitted and answered, and of which no other kernel heard, cannot be named. Neither can a transfer, which runs no handler on its parties' kernels.
- An operator cannot add lost requests from clients' records before the redo.
- A workflow's crank that ran in a lost batch gets a new time and seed, so an answer that shows them is revoked.
- Requests that change one actor's fields, or a scarce actor's amounts, are redone one wave each.
- The install copies all history, and every replica runs the redo again. The report and the install each work it out from the start.

## Requests that are left waiting

A redo could leave a request queued at a paused vat. It was then listed as running, or not at all, and could answer otherwise after the resume. It is now put off like one that has answered otherwise, and in the end revoked.
So is the second use of an expired key, if the redo takes that for a repeat. Seed 90 of `outside` found both.
