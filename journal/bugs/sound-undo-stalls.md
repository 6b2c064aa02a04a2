# A request stalled because its undo rightly left a counter of ids

**Fixed.** An independent check of [the fix for K18](k18-undo-covers-whole-step.md), which had caused it, found it.

A step debited, and also raised a high-water mark, took an id or noted the time. Its undo refunded. Once the app was built again, each such failure was `stalled`.

**Cause.** The kernel took every change that an undo left for one that it had forgotten.

**Fix.** The fix for K18 is undone, in the kernel and both SDKs.

**Tests.** `an_undo_that_rightly_leaves_a_change_does_not_stall_a_failure` and `nor_does_it_in_typescript`.

**Cost.** K18 is open again.
