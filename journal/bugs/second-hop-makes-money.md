# A payment through a clearing account stalled, and left 100 too much

**Fixed.** An independent check of undos found it, with `joined-calls-withhold-a-third-undo` and `one-refund-withholds-two`.

**Cause.** All three came from `b4e62481`, which was to mend [a refund with a count](refund-with-own-count-is-repeated.md) and [a final one](final-refund-is-repeated.md). It let a call stand in for an equal undo unless undos took back all that it had done.
But where `withdraw` and `deposit` are each other's undos, an ordinary withdrawal equals the undo of the deposit before it. An event was enough to have that withheld. Of 900 random trees of calls, 10 ended with wrong balances, against none before.

**Fix.** That commit is undone. The bugs that it mended need an app that refunds by hand what also has an undo.

**Test.** `a_call_that_is_cancelled_or_undone_withholds_nothing`, which that commit had to change, is back. The three reproductions have no test of their own.
