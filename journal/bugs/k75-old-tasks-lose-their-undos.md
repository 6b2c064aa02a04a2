# A task from format 5 sends no undo after the upgrade, and a large kernel cannot be converted

**It is [a stated assumption](../../docs/guide/guarantees.md#what-is-assumed).** An independent check of upgrades found it.

K75. Such a task stalls if it fails after an effect, and its incident lists the unsent undos. It fails if it uses the escrow after its actor has split.
A kernel whose checkpoint is over 1 GiB is refused, which the manual now says.

**Why no fix exists.** Format 5 had the caller write the undo, and [that refunded what was never paid](../undo.md). To send those undos would bring that back, and take a rebuilt callee's change back twice.
An old task's record does not say which of its steps an undo was for, so no conversion can tell the right ones from the wrong. Two tasks can have the same record, where one's change was made and the other's was declined. Whatever is sent for both is wrong for one, so only `stalled` is a true answer for both.

`a_task_of_format_5_sends_its_undos_after_the_upgrades` is expected to fail.
