# Failed or stalled

**Problem.** `failed` promises that nothing is left. The kernel cannot know what an undo call does, so it needs
a rule for when it may say so. All of this was settled by reasoning, on Tidewater's `settle` and `relay`.

- *Any undo covers the whole task.* A task that writes in one crank and registers an undo for something else in
  the next would report `failed` with the write still there.
- *Each call needs its own undo.* The guest interface does not pair them, and a task's own writes have no call.
- *An undo covers its own crank.* This is what the SDK's `undo_with` does anyway, and it is the rule. It trusts
  the author within one crank: a write beside a covered call counts as covered.

**Calls that do nothing.** Counting every call as an effect would stall a whole relay whose last hop fails, and
any handler that fails after reading from another actor. So each reply carries one bit, whether the callee left
effects. A write of the value that is already there is none. A callee that answers while it still runs, or with
calls open, is assumed to have some.

**Forwarding** hides a half failure: the forwarder commits, the next method fails cleanly, and the client would
hear `failed`. The same bit therefore travels with the handle, and turns that into `stalled`. Passing the undo calls
along as well would let such a chain fail cleanly; that is not built.

**Stalled is a verdict, not an error kind.** A guest can put any kind in its failure, and the SDK turns a callee's
failure into a plain error. So the kernel remembers for itself that a callee stalled.
