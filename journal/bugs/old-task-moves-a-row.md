# A row that an old task moved lost the fields of the new version

Reproduction: none but its test. It was left by [old-task-wipes-new-field](old-task-wipes-new-field.md).

Who found it is not recorded.

## How it showed

A task from before an upgrade took a row out of a map and put it under another key. What only the new shape could say was gone, and the call was confirmed.

## Cause

The kernel sees a removal and a write. `x = take(0); insert(1, x + 1)` and `take(0); insert(1, 6)` make the same asks and need different results, so it treated every new key as a new row.

## Fix

Only the app knows, so the kernel asks it (`kernel/src/apps/taken.rs`). At the end of a crank in which old code has added rows, it looks at the rows of that map which the task has
taken and not put anywhere. Those that `up` can make again from what the task saw have nothing to lose, and are left out. For the others it calls the migration's `is_move`.

| The answer | The row |
|---|---|
| Yes, or none and the value is unchanged | Has moved, and `up` is shown the taken row |
| No, for every taken row | Is new |
| None, or yes for rows that differ | Is in doubt. The crank is held back like one whose migration fails, and the pause says what to write |

To fail the crank was the other choice. But after an await the row is gone already, so a failure would lose all of it, and could stall a settlement.

## Test

`in_flight::an_old_task_that_moves_a_row_drops_nothing_that_new_code_has_written`, for a move within a crank, across an await, and with the write first. Its earlier form, which was expected to
fail, showed the loss. The TypeScript side has no test with a kernel; `stale::a_migration_says_whether_a_row_has_moved` asks it directly.

## Cost

An old task that finishes one job and adds another to the same map pauses its vat, if the first has a new field that is set, until a version with `is_move` is deployed or the app is rolled back.
The guest ABI has a new variant, `Direction::Moved`. A crank of old code that adds a row pays for converting the rows that its task has taken. Those are changes of results.

## What it left

See [old-task-carries-a-value](old-task-carries-a-value.md).

## Independent check

Rows that were swapped kept the fields of their keys, which was reproduced, and fixed [in two](old-task-swaps-rows.md) [steps](old-task-carries-a-value.md). The pause of a task that takes one row and adds another stays: without an answer,
the only other choice is to guess. `old-task-wipes-new-field`, `first-value-forgotten`, `migration-fails-a-message` and `rollback-half-applies-trade` were run unchanged on this fix, and show no bug.
