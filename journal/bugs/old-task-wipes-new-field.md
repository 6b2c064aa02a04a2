# An old task wiped a field that new code had written

Reproduction: `old-task-wipes-new-field`

## How it showed

A task from before an upgrade took a row out of a map and put it back. The new version's `frozen` was lost.

## Cause

A migration is shown the value that an old task replaces. After a `take` there was none.

## Fix

The kernel keeps each row of a later shape that old code removes, and shows it to the migration if the same task writes that key again, in that crank or a later one (`kernel/src/shape.rs`).
A task keeps 4 MiB of such rows across its awaits, which is about 3,000 small ones. A row that old code moves to another key is a new row, since the kernel cannot know where its value came from.

## Test

`upgrades::an_old_task_that_takes_a_row_and_puts_it_back_drops_nothing_that_new_code_has_written`. It failed without the fix.

## Cost

A task's record has changed. In an app that has migrations, a removal looks its row up twice, and pays fuel for the bytes that it keeps.

## Independent check

The fix was read, and the reproduction no longer shows the bug. The rows that a removal keeps are now paid for from [the budget of migrations](migration-fails-a-message.md), so they cannot fail the old task.

## Still open

A row that an old task moves to another key loses the fields that only the new shape has. So does one that it puts back after an await, if it has taken more than 4 MiB.
The kernel sees a removal and a write of other bytes, and cannot tell a move from the end of one row and the birth of another. To guess would give a new row another's fields.
`x = take(0); insert(1, x + 1)` and `take(0); insert(1, 6)` make the same asks, and need different results, so no rule lets both succeed rightly.
To fail such a crank was considered and not built. It would stall every old task that takes one job from a queue and adds another, and after an await the row is gone already, so a failure would lose all of it.
`in_flight::an_old_task_that_moves_a_row_drops_nothing_that_new_code_has_written` shows it, and is expected to fail.
