# An old task that never ends could carry a changed row off without its new fields

Reproduction: none but its test. It came with an attempt to fix [old-task-held-for-other-work](old-task-held-for-other-work.md).

Found by an independent check of [old-task-held-for-other-work](old-task-held-for-other-work.md).

## How it showed

A task from before an upgrade looped for ever: it took a card out, put it in an archive less a fee, and slept. The new version had frozen that card. The card left its map, and no vat was paused.

## Cause

The kernel looked for the row's very bytes in what the task wrote or sent, and otherwise put its hold off until the task's end. A changed copy has other bytes, and this task has no end.

## Fix

That attempt is undone. While a row is out, the task may again only read, remove and sleep. It is still held back if it fails.

## Test

`new_fields::an_old_task_that_never_ends_is_held_back_before_a_changed_copy_takes_a_rows_place`, which was seen to fail without the fix.

## Cost

A task that does other work while a row with new fields is out pauses its vat again, even if it would put the row back. That is a change of results. No format has changed.

## Independent check

The same loop with the copy ahead of the removal [still lost the field](old-task-copies-then-removes.md), and so did a task whose result found no room. Both were reproduced and fixed.
