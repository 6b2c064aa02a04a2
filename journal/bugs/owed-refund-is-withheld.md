# A stalled request withholds a refund, though nothing that did its work stands

**Fixed.** An independent check of [withheld undos](../withheld-undos.md) found it. A wallet was left 100 short.

**Cause.** The mark kept the call of a timer that was cancelled. It also noted a call that had left its change to a callee or a forward with an undo.

**Fix.** The cancel of a timer is noted too, and takes its call out. A call counts only if it has brought no undo by the time that it is answered.

**Test.** `a_call_that_is_cancelled_or_undone_withholds_nothing`. Without the fix, its forward left 900.
