# A migration of rows used up a transaction's fuel

**Fixed.** An independent check of the kernel found it.

After a deploy that migrated rows, a transaction whose callee read 16,000 of them always got `out_of_fuel`, and a timer became a dead letter. The callee by itself still worked.

**Cause.** `run_guest` adds the conversions' fuel to the guest's, and `Writer::run` charged that sum to the transaction.

**Fix.** The transaction is told how much was for conversions, and leaves that out, as a lone handler does. The batch still pays for it.

**Test.** `a_migration_of_rows_costs_a_transaction_none_of_its_fuel`.
