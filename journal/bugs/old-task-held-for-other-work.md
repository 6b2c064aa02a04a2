# An old task that took a row out, did other work and put it back paused its vat

Reproduction: none but its test. It came with the fix of [old-task-carries-a-value](old-task-carries-a-value.md).

## How it showed

A task from before an upgrade took a frozen card out of its map, changed the root value, awaited a call and would then have put the card back. It was held back until a version with `may_drop` was deployed, though it drops nothing.
Before that fix it had finished, with the card still frozen.

## Cause

While a row was out, any ask but a read, a removal or a sleep counted as a way to carry it off.

## Fix

Such a task is held back when it answers, ends or fails with the row still out, so no request is confirmed with the fields lost. Before that it is held only if what it writes or sends contains the row's value (`kernel/src/outlets.rs`).

## Test

`new_fields::nor_if_it_does_other_work_while_a_row_is_out_and_then_puts_that_back`, which was seen to fail without the fix. `an_old_task_can_neither_end_nor_fail_while_a_row_is_out` passes with and without it, and guards the later hold.

## Cost

A task that sends a changed copy and then waits is now held back after that copy has arrived, as one that reads, sends and later removes always was. An operator who stops it then gives the fields up.
A row that is a small number may be found by chance in another value, and its task is then held as before. A crank pays for the search. Those are changes of results. No format has changed.
