# A failed workflow sends all its undos or none

**The problem.** A request that had made a change with no undo still sent its other undos, and then stalled. That made money whenever the change was the other half of a payment, or a refund by hand.
[The fix](withheld-undos.md) had the mark remember calls and the directions of amounts, and withheld the undos that looked like repeats. Six open bugs were cases in which the looks deceived.
The kernel cannot know what an app's call means, so no finer guess could end them.

**The rule.** The mark is one bit. A marked task sends no undo, and stalls with the list. An unmarked one sends them newest first, and stops at the first that fails, since an older undo may rest on a newer one.
An operator's retry goes the same way. What it costs: a stray event used to leave a stall whose money was already back, and now the operator must retry.

**Cases that the rule had to settle.**

- *An open hold counts as a change with no undo.* The operator may still commit it, which would be wrong if its other leg had been taken back. For the same reason such an incident cannot be discarded.
- *What a home has done for a branch's crank that then failed is taken back even in a marked task.* At a whole actor the rollback would have done that, and no result may depend on a split. A transfer is a change like any other.
- *Neighbouring undos of amounts are summed.* This replaces further passes over refused undos, which made up for a join's hearing of changes out of order. Summing only neighbours was not enough: the random plans of `undo_plans` found a join in which an undo of the app's lay between two transfers that were heard of backwards, and the request stalled. So a sum that is refused takes in the next older run of amounts, until none is left. That succeeds only if an older undo brings what a newer one lacks, and no undo of the app's ever passes a failed one.
- *A callee that fails takes back its own work, whatever its caller has done.* The caller's mark is not passed down, since the caller may catch the error and go on.

**Who took it back.** No runtime can check an undo that an app wrote, so such a failure says `compensated`. The bit travels with replies, also through a handler that catches the failure and succeeds.
Undos of amounts are written by the kernel, and do not set it. It is a new variant of the outcome, and no member of `Failure`, because guests read that type.

**A step.** Rows are compared as values, with maps sorted. The third answer, "in doubt", is gone. A module of an older SDK may still ask for it, which marks its task.

**Format 6** is converted as it is read (`tasks/format_6.rs`), because undos also lie in messages whose bytes are part of a stream's hash. A task that was already sending its undos goes on with the rest.

**A paused party.** A failed task waits for its open calls before it undoes, so a call to a paused actor kept a healthy party's reservation for as long as the pause. Now a timeout also asks the callee's kernel to withdraw the call, by the route that a cancel takes past a lane.
The handler still hears the uncertain timeout at once, since that kernel may be down. Only the kernel's reply ends the call. A task that fails keeps its other calls' timeouts, or the second of two paused parties would never be withdrawn.
The withdrawal is asked once. It misses a call that a full vat has left in its sender's outbox, or that a handler has forwarded, and that call is then waited for as before.
