# Old code's copy of a row lacks its new fields

**Ended** by [an exact rule](../new-fields-belong-to-the-key.md). What follows is the account from before it. It was known, and an independent check of apps showed it on a cluster.

## How it showed

After a rollback, old code copied a frozen card to another key. The copy was thawed.

## Cause

Only overwrites and removals were checked.

## Fix

Old code may copy or move a row only if it might remove it (`crank/old_writes/copies.rs`). The kernel knows a copy by its looks: an object or array that equals a row which the handler has read, at any depth in another row, the fields or a message.
What it has read is noted across its awaits (`tasks/rows_in_hand.rs`).

## What no fix can reach

A copy that is changed on its way, or that overwrites a row which was read too. `set("spare", { cents: a.cents - 1 })` may be the frozen card less a fee, or a new card that is funded from it, or a line of a statement.
Old code has no word for the field, so [nothing in it says which](k1-merge-thaws-a-moved-row.md#what-no-fix-can-reach). The only safe rule would refuse every write and message after such a row was read, and no rollback would work. The row that was read keeps its field.

## Test

`old_writes::old_code_neither_copies_nor_moves_a_row_whose_new_fields_are_in_use`, which also requires the old behaviour under rules 2, and `an_await_does_not_hide_a_copy`.
`a_row_that_is_changed_as_it_is_copied_keeps_its_new_fields` is expected to fail.

## Cost

It needs rules 3. Old code pays 128 fuel for each byte of such rows that it reads. A transfer that happens to look like a swap is refused too.
