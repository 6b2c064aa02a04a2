# A refused transfer ran backwards

Reproduction: `late-transfer-is-undone-though-never-made`

Found by an independent check of the kernel's transactions.

## How it showed

A workflow called a transaction whose transfer was `Late` at its last try, and then failed. The payee paid the payer, in 138 of 300 deals with one deadline.

## Cause

The parties' changes were dropped to a savepoint, and their undos were not under it.

## Fix

A savepoint covers the handler's undos too (`Beginning` in `crank/txn/write_set.rs`). Failed handlers, `roll_back` and refused transfers all use it.

## Test

`kernel/write_sets::a_transfer_that_is_late_at_its_last_try_leaves_no_undo`

## Cost

None.
