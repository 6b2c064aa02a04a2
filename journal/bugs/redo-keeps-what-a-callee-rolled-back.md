# A recovery made a payment that a callee had rolled back

Found by an independent check of the operator's tools.

**How it showed.** A request calls a method that pays an account, and then keeps that or rolls back, by a flag. Its reply is the same either way. A lost request had set the flag. After the recovery the account was paid, the key answered as before, and the request was in no list.

**Cause.** A callee that rolls back lost all its effects in the log, and its caller saw only the reply. The comparison looks for the first effects among the redo's, so it never looked at the new ones.

**Fix.** Such a callee leaves a mark among the effects. A redo that lacks the mark has other dealings, so the request is revoked or listed.

**Test.** `a_callee_that_first_rolled_back_does_not_pay_now`.
