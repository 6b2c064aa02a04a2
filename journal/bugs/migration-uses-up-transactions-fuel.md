# A migration of rows uses up a transaction's fuel

**Open.** An independent check of the kernel found it.

After a deploy that migrates rows, a transaction whose callee reads 16,000 of them always gets `out_of_fuel`, and a timer becomes a dead letter. The callee by itself still works.

`run_guest` adds the conversions' fuel to the guest's, and `Writer::run` charges that sum to the transaction.

`a_migration_of_rows_costs_a_transaction_none_of_its_fuel` is expected to fail.
