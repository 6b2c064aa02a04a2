# Old code that swaps rows leaves their new fields behind

**Ended** by [an exact rule](../new-fields-belong-to-the-key.md). What follows is the account from before it. It was known, and an independent check of apps showed it on a cluster.

## How it showed

After a rollback, old code swapped two rows under a `merge` that accepts every write. The frozen card arrived thawed, and the other was frozen.

## Cause

New fields stay under their key.

## Fix

Old code may copy or move a row only if it might remove it (`crank/old_writes/copies.rs`). The kernel knows a copy by its looks: an object or array that equals a row which the handler has read, at any depth in another row, the fields or a message.
What it has read is noted across its awaits (`tasks/rows_in_hand.rs`).

## What no fix can reach

A row that is changed on its way, or that overwrites another which was read and does not take its place in the same crank.

Let `a` hold 100 and be frozen, and `b` hold 7. One handler swaps the cards and takes a fee of 1 from each. Another pays 92 from `a` to `b` for a fee of 2. Both read both rows, and write 6 to `a` and 99 to `b`, and they may be the same instructions. The first needs `b` frozen, and the second `a`. So no result is right for both.
To refuse both would stop every transfer after a rollback, which is what `merge` is there to allow. Only the author knows which was meant, and has `merge` return nothing for rows that old code may move.

## Test

`old_writes::old_code_neither_copies_nor_moves_a_row_whose_new_fields_are_in_use`, which also requires the old behaviour under rules 2, and `an_await_does_not_hide_a_copy`.
`rows_that_are_changed_as_they_are_swapped_keep_their_new_fields` is expected to fail.

## Independent check

To add 1 to rows that held 1 and 2 was taken for a copy. A row that was read and overwritten now counts only if such rows have exchanged their values (`to_add_one_to_each_row_exchanges_nothing`).

## Cost

It needs rules 3. Old code pays 128 fuel for each byte of such rows that it reads. A transfer that happens to look like a swap is refused too.
A task's notes count towards its weight, and begin anew at 4 MiB, which is about 15,000 rows.
