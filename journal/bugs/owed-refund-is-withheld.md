# A stalled request withholds a refund, though nothing that did its work stands

**Fixed.** An independent check of [withheld undos](../withheld-undos.md) found it. A wallet was left 100 short.

**Cause.** The mark kept the call of a timer that was cancelled. It also noted a call that had left its change to a callee or a forward with an undo.

**Fix.** The cancel of a timer is noted too, and takes its call out. A call that counts has [its own undos withheld too](refund-with-own-count-is-repeated.md), so its refund stands.

**Tests.** `a_timer_that_is_cancelled_withholds_nothing` and `a_refund_that_withholds_an_undo_is_not_itself_undone`. Without the fix, the second left 900.
