# A request that changed nothing ends as `stalled`

**Open.** An independent check of undo found it, and no fix has landed.

K78. It takes a row that is taken out and put back, or stored in other bytes, in a step with no undo, or a callee that answers with a call still open. No money moves.
The mark errs towards `stalled` [on purpose](../undo.md). The first case could use the comparison in `tasks/step.rs`. In the last, the open call may still have an effect.
