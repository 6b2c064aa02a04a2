# A refund by hand is repeated if the charge's undo arrives after it

**Fixed.** An independent check of [withheld undos](../withheld-undos.md) found it.

It takes a refund after the charge has timed out, in a join with it, or by a timer that a Rust step sets before it registers its undo.

**Cause.** A call stood in only for the undos that its task held already.

**Fix.** It also stands in for those of its own crank, and of older calls that are still open.

**Test.** `nor_is_one_that_arrives_after_that_call`. Without the fix, 1,000 became 1,100.
