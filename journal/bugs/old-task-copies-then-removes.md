# An old task could still lose a row's new fields, if it copied the row first or found no room for its result

Reproduction: none but its tests. It was found in an independent check of [old-task-sweeps-a-row-away](old-task-sweeps-a-row-away.md).

## How it showed

- A task from before an upgrade looped for ever: it copied a frozen card to an archive, waited, removed the card and slept. The card was gone, its copy was not frozen, and no vat was paused.
- A task had a frozen card out. At a reply it put the card back and returned a large result, for which there was no room. It failed, and the card was gone.
- A task with a card out woke while the kernel had no room for it to grow. Its vat was paused, where any other task is put off until there is room.

## Cause

The kernel looked only at what a task did in and after the crank that removed the row. And it asked whether a failure would drop a row too soon: before it knew that the crank would be put off, or would fail for its result.

## Fix

A task remembers that it has done more than read, remove and sleep since it first read a row of a later shape. Its removal of such a row is then held back at once (`kernel/src/apps/taken.rs`).
Whether a failure would drop a row is asked last, of a crank that is not put off (`Crank::keep_taken_rows`).

## Test

In `new_fields`: the way `slow sweep` of `an_old_task_that_never_ends_is_held_back_before_a_changed_copy_takes_a_rows_place`, `an_old_task_does_not_drop_a_row_for_want_of_room_for_its_result` and
`an_old_task_with_a_row_out_waits_for_room_like_any_other`. Each was seen to fail without the fix.

## Cost

An old task that reads a row, does other work, and after an await takes a row with new fields out now pauses its vat, even if it would put that back. It makes the same asks as the sweep.
One that lacks room at a reply still pauses it, since a reply cannot be put off and a failure would drop the row. Those are changes of results. A saved task has a new flag, which is a change of format.

## Independent check

The new pause goes through the same `check_drop` as the others, so it needs a row whose new fields the old shape cannot hold. The only tasks that it adds are those that go on to sleep after the removal; one that ends or does more in that crank was held before.
Tidewater's upgrade and rollback under load pass, with whole and with split firms, and so does `new_fields`. By reading, `resume` still asks about taken rows after `put_off`, also for a crank that gives way for the reserve.
