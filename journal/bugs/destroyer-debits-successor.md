# Somebody opens a till with 500 and has 400: the handler that destroyed its predecessor woke up and debited it, with a 200

**Fixed.** An independent check found it.

Somebody opens a till with 500 and has 400: the handler that destroyed its predecessor woke up and debited it, with a 200.

Takes: plain use, in Rust or TypeScript. An overlapping handler calls `ctx.destroy()`, waits, and then uses the state.
Promise: D116. This is a variant of old-handler-debits-successor.
Cause: `Tasks::commit_life` in crates/kernel/src/tasks.rs marks only the tasks in the table, and the running one is not there.
Control: another delivery destroys the till while the same handler waits. The successor keeps its 500.

**Fix.** The handler that destroys its actor is marked like any other that waits there, unless it has made or called the next actor in that same crank.

**Test.** `nor_does_a_handler_reach_the_successor_of_the_actor_that_it_has_destroyed`.
