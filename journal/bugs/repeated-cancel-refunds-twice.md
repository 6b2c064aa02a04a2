# After a forced recovery has lost a cancel, the client cancels again, and the escrow is refunded twice

**Open.** An independent check of the operator's tools found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/operator/repeated-cancel-refunds-twice.py) is expected to fail.

After a forced recovery has lost a cancel, the client cancels again, and the escrow is refunded twice. No operator's repair is needed.

A deal on kernel 0 has a firm on kernel 1 take 5 with `applyUndoable`, and sleeps. It is cancelled, and the firm has its 100 again. Kernel 0 loses that cancel, so the deal goes on, as docs/limits.md says.
Its client sees that, and repeats the cancel. That gets 200, the request is `failed`, and the firm has 105. In the control the undo is the app's own, and its repeat is recognised.

Promises: D21, B3 and N144. Takes: a forced recovery that loses a cancel, and a second cancel or a later failure.
Cause: crates/kernel/src/recovery/lost_work.rs, `first_run_of`, matches a message of the escrow only if it is a `Change`. An undo is a `Revert`.
