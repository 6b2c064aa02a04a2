# Slow calls used up a principal's allowance

**Found by** an independent check of the clients.

**How it showed.** With 120 slow calls open, quick ones were `rate_limited`.

**Cause.** Each lone call is a batch, and every batch held 65 places as room for unread answers.

**Fix.** A batch of known length holds room only for its body and its lines.

**Test.** `cli/tests/cluster/security/limits.rs`, `a_batch_of_one_call_holds_about_as_much_as_the_call`.
