# Failed or stalled

**Problem.** `failed` promises that nothing is left. The kernel cannot know what an undo call does, so it needs
a rule for when it may say so. All of this was settled by reasoning, on Tidewater's `settle` and `relay`.

- *Any undo covers the whole task.* A task that writes in one crank and registers an undo for something else in
  the next would report `failed` with the write still there.
- *Each call needs its own undo.* The guest interface does not pair them, and a task's own writes have no call.
- *An undo covers its own crank.* This was the first rule, and every undo was always sent.
- *Each effect is paired with one undo.* This is the rule now, and [kernel.md](../docs/internals/kernel.md#cranks-and-tasks) states it.

**Why the first rule was wrong.** It asked that an undo be harmless where its call had failed. Tidewater's is, because a hold has a
ticket, so no test noticed. An independent check wrote `charge(100).undoWith(refund(100))` against a wallet of 50, and was left
with 150. The reply already said whether the call had an effect, so the guest interface now attaches an undo to its call.

**An undo after its call**, the usual order in Temporal, used to end as `stalled`. It is not enough to let an undo cover the
replies that resumed its crank as well as the crank itself. In `charge; undo(refund); ship; trap` the refund would then cover the
shipment too, and the task would report `failed` with the goods gone. So one undo covers one thing, and the receiver's address
decides which where it can. Where the pairing guesses wrong, something is usually left uncovered, and the task stalls.

**An undo in the crank that fails.** `charge; undo(refund); fail` is the commonest saga of all, and rolling the crank back would lose
the refund. To keep every undo would create money in `count -= 5; undo(add(5)); fail`, and the kernel cannot go by the order of the
asks, because the SDKs save the root value at the crank's end. So it keeps only an undo that is addressed to the actor just called.

That was still a guess. In `b.add(1).await; undo(b.add(-5)); b.add(5).send(); fail` the undo was taken for the first call's, and the
task reported `failed` with -4 left. The kernel now [keeps an undo only where it can be for nothing else](bugs/undo-taken-for-wrong-call.md), and otherwise stalls.

**A one-way message** cannot have an attached undo, since no reply says whether it had an effect. The SDKs refuse it.

**Calls that do nothing.** Counting every call as an effect would stall a whole relay whose last hop fails, and
any handler that fails after reading from another actor. So each reply carries one bit, whether the callee left
effects. A write of the value that is already there is none. A callee that answers while it still runs, or with
calls open, is assumed to have some.

**Forwarding** hides a half failure: the forwarder commits, the next method fails cleanly, and the client would
hear `failed`. The same bit therefore travels with the handle, and turns that into `stalled`. Passing the undo calls
along as well would let such a chain fail cleanly; that is not built.

**Stalled is a verdict, not an error kind.** A guest can put any kind in its failure, and the SDK turns a callee's
failure into a plain error. So the kernel remembers for itself that a callee stalled.
