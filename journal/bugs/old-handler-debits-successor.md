# A handler of a destroyed firm takes 100 from the next firm of that name: it was opened with 5,000, and has 4,900

**Fixed.** An independent check of the rules for money found it.

A handler of a destroyed firm takes 100 from the next firm of that name: it was opened with 5,000, and has 4,900.

The handler waits for approval, checks `ctx.exists()`, and applies a fee. Meanwhile its firm is destroyed, and another is opened under its name.
At a former branch that was mended (journal/bugs/former-branch-changes-destroyed-actor.md), which is the control. But it still happens
at such a branch once the successor has split too, and always at a firm that has never split.

Promise: D116 ("An actor that is destroyed leaves nothing that can act on its successor"), and D115.
Takes: plain use.
Cause: crates/kernel/src/crank/writer.rs, `destroy`, leaves the actor's tasks, and a task does not record which actor of that name it belongs to.
`Part::change` in crank/parts/asks.rs goes by the part's present status.

**Fix.** Under rules 3 a `destroy` marks the handlers that wait at its actor. Such a handler finds no state, and fails if it goes to change the actor, its escrow or its timers, or to call it. See [the design](../successors.md).

**Test.** `a_handler_that_waits_through_a_destroy_may_go_on_but_not_reach_the_successor`.
