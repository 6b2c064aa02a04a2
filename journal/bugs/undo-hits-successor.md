# An undo of a destroyed actor runs on the next actor of that name

**Fixed.** An independent check of the rules for money found it.

An undo of a destroyed actor runs on the next actor of that name. It destroyed a wallet with 500 confirmed, and gave another one 100.

1. A request opens wallet w, whose constructor registers `close` as its undo (the form in docs/guide/typescript.md), and waits.
   w is closed. Somebody else opens w with 500, and gets 200. The first request is cancelled, with a 200. The new wallet is gone.
2. A request charges w 100, with `undo_by(add(100))`, and waits. w is closed, and opened anew with 500. After the cancel it has 600.
Both requests end as `failed`, and there is no incident. Timers and the escrow's undos are kept from a successor, but these are not.

Promise: D116 ("An actor that is destroyed leaves nothing that can act on its successor"), and B3 and D125.
Takes: plain use. A name is used again after `ctx.destroy()`, while a request that has an undo for it is still open.
Cause: crates/kernel/src/tasks/undo.rs. An `Undo` has only the actor's name, and `send_wave` in crank/unwind.rs sends it to whoever has that name.

**Fix.** Under rules 3 an undo names the life of its actor. At any other life it fails, so its request stalls and the incident lists it. An operator's retry names the same life. See [the design](../successors.md).

**Tests.** `an_undo_does_not_reach_a_successor_even_when_it_is_retried` and `the_undo_of_a_destroy_brings_the_same_actor_back_unless_its_name_is_taken`.

**Cost.** One record for each living actor that has registered an undo.
