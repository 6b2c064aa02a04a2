# Undo

**Problem.** At `c45a34cd` the caller wrote the undo, and the kernel worked out two things: which effect each undo was for, and whether a call had had an effect.
It paired undos by position and receiver, asked for receipts of one-way messages, and compared rows. That took about 800 lines and had 19 recorded bugs. An independent
check then found seven more ways in which a request was `failed`, with no fault, while money was made or lost. Two of them used only `undo_with`: a callee that took a row out
and put it back, or that returned with a harmless call still open, counted as having had an effect, so its caller's refund was sent.

The cause is that one bit answered two questions. "May anything be left?" must err towards yes. "Should the refund be sent?" may not err at all, and only the callee knows.

**Chosen.** [The rule](../docs/guide/sdk.md#the-rule-for-undo): whoever makes a change registers its undo in the same step, and undos travel up with replies.
The cautious bit stays, as the *mark*, and only chooses between `failed` and `stalled`.

The options below were weighed by reasoning. Only the chosen design was built.

| Option | Why not |
|---|---|
| Keep `undo_with`, and send it whenever the call succeeded | It refunds an invoice that the callee found paid |
| An undo covers its whole crank | Where a crank ends depends on whether the actor is split, and on the other parts of a join. A forgotten undo would hide behind its neighbour's. A step is one loan of the state instead |
| Every escrow change registers its opposite by itself | An app with no undo that gives stock back by a call, and then fails, would give it back twice. So `apply` is unchanged, and `apply_undoable` is new |
| Keep the names `ctx.undo` and `Fetch::undo_with` | Both would now also be sent when a *caller* fails, and such a caller may already refund by hand. New names make the build fail |
| An undo may go to any actor | Renaming `ctx.undo(wallet.refund(..))` would then build, and refund a declined charge. An undo to itself also needs no sender, and gives a caller no new rights |
| Send no undo once the task is marked | It would leave a half-undone transfer whole. But a row that is written back, or one event, would then decide whether a customer is refunded |
| Send undos one at a time | One kernel that is down would hold back all the others. Undos to one vat still arrive newest first. [That was wrong](order-of-undos.md) |
| Move the escrow into the kernel first | The library's part became smaller without that. The home registers an undo like any callee, and one ask drops it when the branch hears the reply |

**What it costs.**

- A delivery of a settlement takes 31,435 fuel instead of 30,801, or 2% more (`bench-kernel small --settlements 3000`, just before and after the change). Time was not measured
  on a quiet machine. Most of that is the four asks that waive a hold's writes, which an escrow in the kernel will not need.
- A one-way message can no longer be undone. Its sender must await a call instead, or let the message stay.
- A method that changes nothing in the end still marks its request if it takes a row out and puts it back, stores a row in other bytes, or returns with a call open.
  The reproductions `row-put-back-fakes-an-effect`, `flattened-hash-map` and `timed-out-read-fakes-an-effect` now end as `stalled`, with no money moved.
  A row that is first written back after a migration now counts too, where the comparison of rows used to excuse it.
- A caller cannot see which undos it holds. If it takes a callee's change back by hand and then fails, that undo is sent as well. The request is then `stalled`, unless
  the second call has an undo too, which makes the sum right. `Answer::Undone` and the point of no return avoid it.

**Tests.** `undo_cases` has the reproductions. `undo_property` generates handlers and runs each with a failure at every point. Each change adds its own power of four,
so the sum of the balances shows an undo that was sent twice or without its change, also in a request that stalls.
Its first version missed the planted bug `undo-lost-at-branch`, since few handlers ran at a branch. Now half begin by calling the nearest part of another ledger, and it finds that and `forgotten-undo-called-failed`.

`undo_plans` adds what that leaves out, in both languages: one scarce coin, joins whose answers cross, idle steps, and a ledger that is replaced meanwhile.
It also runs under rules 2, where it must find an undo out of turn, one that reaches a successor, and one that is sent past the point of no return.

## An independent check

It read the manual and the code, and found three faults. Each has a test that failed before its fix.

| Fault | Fix |
|---|---|
| A reply that was held back for a failed migration handed its undos over at every delivery. A `failed` request sent one undo four times | The reopened call records that its undos were taken |
| A step that named its undo and then declined without an error was refunded, in both languages. A `failed` request made 100 | The SDKs register an undo as its step ends, and only if the step changed a field or wrote a row. The kernel cannot decide that, since TypeScript stores its fields only as the crank ends |
| Once callees had handed a task 4,096 undos, its own `undo_by` failed a request that would have succeeded | Undos that were received do not count against a handler's own |

The property test had no statement for the second fault. Twelve more seeds now also decline, drop futures and pass the point of no return. After the fixes, 364 fresh seeds
with those statements passed, 52 of them replayed through checkpoints too. Its first seed caught each of two planted bugs: a late reply that loses its undos,
and a branch that keeps the home's undo beside its own. Destroy, quotas, calls to the outside and repairs were only read, and showed nothing.

Of the limits that it named, [K18](bugs/k18-undo-covers-whole-step.md) and parts of [K22](bugs/k22-incident-omits-undos.md) and [K23](bugs/k23-debit-refunded-credit-stays.md) remain.
