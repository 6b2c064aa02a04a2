# A paused workflow behind a forwarder kept its caller's undos waiting

**Fixed.** An independent check of the known bugs found it, as what was left of [an earlier one](withdrawal-misses-a-call.md).

A workflow reserved a payer's cash, and called a broker with a timeout. The broker counted the call, and forwarded it to a workflow of a paused payee. The cash stayed reserved until the resume.

**Cause.** The broker committed its count before the forward. That change has no undo, so the call could not be withdrawn.

**Fix.** A forwarder that a workflow has called first asks its target's kernel, as if that were a transaction. While the target is paused or down, it has committed nothing, and is withdrawn like any transaction.

A pause that begins once the forwarder has committed meets a workflow that is under way, and its caller waits as for any other.

**Cost.** One round trip, if such a forward goes to a workflow on another kernel.

**Test.** `open_endings::a_paused_workflow_behind_a_forwarder_keeps_no_undo_waiting`.
