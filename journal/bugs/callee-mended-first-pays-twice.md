# The repairs of a call and of its caller each made the same payment

**Fixed.** An independent check of repairs found it. 96095e44 has it too.

## How it showed

Two kernels had lost batches of one request, and each listed an incident. The operator first repaired the callee's, which closed the `this stands` of its payment. The exact repair of the caller's then paid again.

A test of all orders showed more of the kind. One lost kernel is enough, since it can list a call twice, or a call and its caller. And a repair paid again if `this stands` had been closed before it.

## Cause

Only an open `this stands` kept a repair from repeating something. Nothing recorded what another repair had done, and the incidents are on kernels that know nothing of each other's repairs.

## Fix

Under rules 3, an actor takes a request's messages from one *run* alone (`kernel/src/recovery/runs.rs`). A first exact repair has its run's number in the mark that all its messages bear.
At an actor that another run has reached, its message is listed as `not delivered`. The repair of that incident lets the run in at that one actor, and keeps the message's lineage, so it overrides nothing further on.

- The repair of a message that never ran, and whose sender's side stands, goes on with that message's run. Such messages cannot overlap. Every other begins a run.
- An actor also counts as reached by a call that an operator has written, by a `this stands` that was closed, and by a task that goes on by itself though lost batches had passed its request on.
- A first exact repair takes a split actor's home for its nearest part, so that two runs meet there.

Three other ways were weighed, and not built.

| Option | Why not |
|---|---|
| Keep `this stands` open | Both repairs would still make the callee's own changes |
| Deliver each lineage once | A stalled caller's repair needs a new lineage, or a server outside would drop a charge whose first try was refunded. And a handler may go another way |
| Give every repair a run of its own | Of 100 lost messages of one request that debit the same firm, 99 would stall midway |

## Test

`kernel/repair_orders` takes a request through three ledgers on two and three kernels, by calls, by one-way messages and with a transfer. Each kernel loses each number of its stages. The incidents are then repaired, closed
and dismissed in every order, and each open repair is asked for again. `lost_together::nor_if_the_callee_is_mended_first` is the first report, and `kernel/repair_runs` has the edges of the rule.

## What is left

The exact call of a task that had begun runs its handler from the start, and so repeats what it did in *surviving* batches. That is so without any loss too. The trace shows those effects, and the manual says to make only the calls that are owed.

A `this stands` that is closed early does not keep out a run that its actor has let in already. The manual says to close those last.

## Cost

An operator decides once more where two runs meet, even if the first had failed or only read. A run's number has 16 bits, so two repairs from different kernels share one in one case of 65,534, and are not kept apart.
About as seldom, a consent outlasts a further loss.

A kernel keeps two or three signs for each actor that a repair has reached, for good. Beyond four million signs it lets no run in unasked. A kernel that has any sign computes a few hashes for each call and one-way message. That was not measured.
