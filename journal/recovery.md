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

**A changed answer throws the whole pass away.** The sketch had a transaction commit only with its first answer, which needs a hook in the commit, and does nothing for a workflow.
Starting the pass again with that request at the end needs no hook, and gives workflows the same promise. It costs a pass for each round of changes. Each request has three tries.

**One request at a time.** Requests that run side by side can give the same answers in another order, and leave another state. So the order is that of the deciding batches, merged by their packets.
This is the slow part: a trade takes several batches, on one thread.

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

A workflow's "rejected" is an ordinary answer, so it is run again. It may then settle, and spoil the trades after it in that pass, so that more are revoked than need be.

No recovery was timed under a heavy load.

## What is left

- Feeds: a redone request's events are emitted again, a revoked one's are not retracted, and a cursor beyond the cut expires.
- The batches beyond the cut are kept, but no command checks an old receipt against them. A trace of a redone request's id does not find its new run.
- Only a transaction is given its first time and seed. A workflow or a plain method whose answer shows either is revoked if it is redone.
- A workflow that answered "rejected" because of another's hold may settle when it runs alone. It is then revoked, which leaves no effect but changes its answer.
- The report gives the range of lost batches that peers heard from, but does not name the requests in them. An operator cannot add lost requests from clients' records before the redo.
- The redo is serial, and the install copies all history.

## Requests that are left waiting

A redo could leave a request queued at a paused vat. It was then listed as running, or not at all, and could answer otherwise after the resume. It is now put off like one that has answered otherwise, and in the end revoked.
So is the second use of an expired key, if the redo takes that for a repeat. Seed 90 of `outside` found both.
