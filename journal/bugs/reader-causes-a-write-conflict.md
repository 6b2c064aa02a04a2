# A transaction that only reads causes a write conflict

**Open.** An independent check of the kernel found it.

After a deploy that migrates an actor's fields, an `async` method that only reads them fails a waiting isolated workflow with `write_conflict`.

The SDK stores the migrated fields as bookkeeping. `conflicts::writes_state` leaves that out, but `settle_callees` counts every write of a transaction.

`a_transaction_that_reads_migrated_fields_is_in_conflict_with_nobody` is expected to fail.
