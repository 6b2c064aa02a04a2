# Telling an actor from its successor

**Problem.** Undos and waiting handlers went by an actor's name. After a `destroy` and a new constructor they acted on somebody else's actor:
[a cancel destroyed a new wallet](bugs/undo-hits-successor.md), and [an old handler took a fee from a new firm](bugs/old-handler-debits-successor.md).

**Chosen.** An actor gets a *life* when it first registers an undo, and loses it when it is destroyed (`tasks/lives.rs`). The undo carries that life, and fails at any other.
Handlers wait on their actor's kernel, so the `destroy` marks them itself. The other options were weighed by reasoning, and not built.

| Option | Why not |
|---|---|
| Refuse a `destroy` while an undo is out | The actor never hears that its caller has succeeded |
| Count the destroys of each name | Every destroyed actor would leave a record for ever |
| Number every actor as it is made | Actors that never register an undo would pay, and existing ones have no number |
| Take the number from the kernel's counter | After a restore it may differ from the one that another kernel's task holds. The first undo's lineage does not |
| Drop an undo whose actor is gone | That is how [100 became 200](bugs/undo-dropped-after-destroy.md) behind a `failed` |

An independent check found three gaps, which are closed. The handler that destroyed its own actor was not marked. A second undo of one `destroy` took the actor that the first had brought back for a successor.
And handlers stayed marked after their actor's `destroy` had been undone.

**What it costs.** One record for each living actor that has registered an undo. Time was not measured. Plain messages still go by name. Undos from before rules 3 [need more](bugs/old-undo-hits-successor.md).
