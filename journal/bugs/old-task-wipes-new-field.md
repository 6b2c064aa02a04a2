# An old task wiped a field that new code had written

Reproduction: `old-task-wipes-new-field`

Found by the review of `72f2b53`.

## How it showed

A task from before an upgrade took a row out of a map and put it back. The new version's `frozen` was lost.

## Cause

A migration is shown the value that an old task replaces. After a `take` there was none.

## Fix

The kernel keeps each row of a later shape that old code removes, and shows it to the migration if the same task writes that key again, in that crank or a later one (`kernel/src/apps/shape.rs`).
A task keeps 4 MiB of such rows across its awaits, which is about 3,000 small ones. A row that old code moves to another key is a new row, since the kernel cannot know where its value came from.

## Test

The way "put back" in `new_fields::an_old_task_is_held_back_until_the_migration_says_what_becomes_of_the_new_fields`. Its first form failed without the fix.

## Cost

A task's record has changed. In an app that has migrations, a removal looks its row up twice, and pays fuel for the bytes that it keeps.

## Independent check

The fix was read, and the reproduction no longer shows the bug. The rows that a removal keeps are now paid for from [the budget of migrations](migration-fails-a-message.md), so they cannot fail the old task.

## What it left

See [old-task-moves-a-row](old-task-moves-a-row.md).
