# A callee stalled though its request's undos put every field back

**Fixed.** An independent check of [the fix for K18](k18-undo-covers-whole-step.md), which had caused it, found it.

A callee's step changed two fields, and its undo put one back. An older undo of the same request reset the other.

**Cause.** The kernel judged [the oldest undo that the failing task held](wholly-undone-request-stalls.md) for an actor, and a callee does not hold its caller's.

**Fix.** The fix for K18 is undone.

**Test.** `nor_does_one_that_leaves_a_change_to_its_callers_undo`, in both languages.

**Cost.** K18 is open again.
