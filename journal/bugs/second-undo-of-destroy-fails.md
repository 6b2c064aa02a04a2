# A request that closes a till of 150 and then fails is `stalled`, and the till comes back with 100: its row is gone

**Fixed.** An independent check found it.

A request that closes a till of 150 and then fails is `stalled`, and the till comes back with 100: its row is gone.

On 96095e44 it is `failed`, with 150.
Takes: plain use. One step destroys its actor and names two undos: one opens the actor again, and the next puts a row back.
Promise: D21, D22, B3.
Cause: `premise_of_undo` in crates/kernel/src/crank/premises.rs gives each undo of that step `IsVacant`, which the first makes false.
Control: a till with no row, whose step has one undo.

**Fix.** The undo of a `destroy` also fits the actor that an earlier undo of the same step has brought back.

**Test.** `a_destroy_that_is_undone_in_several_calls_leaves_the_actor_and_its_handlers_as_they_were`.
