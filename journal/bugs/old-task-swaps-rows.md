# Rows that an old task swapped, or copied before an await, got the wrong new fields

Reproduction: none but its tests. It was left by [old-task-moves-a-row](old-task-moves-a-row.md), as a part of `old-task-carries-a-value`.

Found by an independent check of [old-task-moves-a-row](old-task-moves-a-row.md).

## How it showed

A task from before an upgrade exchanged two rows of a map. What only the new shape could say stayed with the keys, whatever `is_move` would have said. A row that it copied to a new key, and removed after an await, lost those fields.

## Cause

The migration was asked only about a key that had no row, and only about rows that had been taken by the end of that crank.

## Fix

The kernel asks `is_move` about each row that old code writes in the place of another (`kernel/src/apps/taken.rs`). If it says no, the one counts as added and the other as taken. If neither is then found at another key, the
fields stay where they were. A task also remembers the last 256 rows that it has added, and each row that it removes later is compared with those.

## Test

`in_flight::rows_that_an_old_task_swaps_keep_their_own_new_fields` was seen to fail without the fix. The copy is the fourth way in `an_old_task_that_moves_a_row_drops_nothing_that_new_code_has_written`, and was the test that was expected to fail.

## Cost

A saved task has a new list, which is a change of format. Old code pays for a copy of each row that it replaces, and for two more runs of the migration for each, until one has no answer.
A task that adds a row and after an await removes another, with a new field that is set, now pauses its vat if there is no `is_move`, as it did in the other order.
If `is_move` says no to many rows that one crank has changed in place, each is compared with each, and that can pass the fuel for conversions. Those are changes of results.

## What it left

See [old-task-carries-a-value](old-task-carries-a-value.md).

## Independent check

It was only read, for a swap with and without an await, a ring of three rows, and a copy over an existing row whose source is removed later. Each is followed or held back, but for the last in
[a task that never ends](old-task-copies-then-removes.md), which now is too.
