# What-if found a difference where a transaction became long

- **Found by** an independent check of the latest fixes, once in three busy days.
- **It showed** with the very module that ran: the record "changes escrow by +77", and the candidate "writes escrow.owned" with the same amounts.
- **Cause.** A root that becomes long takes locks from that run on, and so holds its amounts. Its rehearsal came first, had no locks, and changed them in place. That showed if the same run was the last.
- **Fix.** The rehearsal holds amounts whenever the real run is about to (`begin_long` in `kernel/src/crank/txn/long.rs`).
- **Test.** `a_transaction_that_becomes_long_with_its_last_reply_does_the_same` in `audit/tests/explain/candidates.rs`.
- **Cost.** None.
