# A transaction that only read caused a write conflict

**Fixed.** An independent check of the kernel found it.

After a deploy that migrated an actor's fields, an `async` method that only read them failed a waiting isolated workflow with `write_conflict`.

**Cause.** The SDK stores the migrated fields as bookkeeping. `conflicts::writes_state` leaves that out, but `settle_callees` counted every write of a transaction.

**Fix.** While an actor is watched, a transaction notes why it stores the fields, under its savepoints and in its saved part. The commit does not count a store that was only bookkeeping. No watch can begin between the two, since it needs the lock on the fields.

**Test.** `a_transaction_that_reads_migrated_fields_is_in_conflict_with_nobody`.
