# Old code's copy of a row lacks its new fields

**Fixed in part.** It was known, and an independent check of apps showed it on a cluster.

## How it showed

After a rollback, old code copied a frozen card to another key. The copy was thawed.

## Cause

Only overwrites and removals were checked.

## Fix

Old code may copy or move a row only if it might remove it (`crank/old_writes/copies.rs`). The kernel knows a copy by its looks: an object or array that equals a row which the crank has read, at any depth in another row, the fields or a message.

A row that is changed on its way, or is written after an await, is not recognised. Nor is one that overwrites a row which was read too, unless the rows exchange their values. No rule can tell that from a new row: `{ cents: a.cents - 1 }` may be either. The only sure rule would refuse every write after a read of such a row, which would stop the ordinary transfer that `merge` exists for. With `ALLOW_REMOVAL`, a move is allowed as before.

## Test

`old_writes::old_code_neither_copies_nor_moves_a_row_whose_new_fields_are_in_use`. It also requires the old behaviour under rules 2.

## Cost

It needs rules 3. Old code pays 128 fuel for each byte of such rows that it reads. A transfer that happens to look like a swap is refused too.
