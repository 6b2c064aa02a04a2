# Old code returned a row to another actor, and the copy lacked its new fields

**Fixed.** Found by an independent check of the fix for K2.

## How it showed

After a rollback a deck asked another for a frozen card, and stored it thawed, behind a 200.

## Cause

Copies were looked for in arguments, and not in results.

## Fix

The handler that awaits the row is under the rule for copies, as if it had read the row itself (`crank/old_writes/replies.rs`). The kernel tells it which parts of the result are such rows, in notes that no guest sees. They go on through any handler that returns the row in turn.

A first fix refused the return itself. That paused an actor which had only been asked, even if its caller only looked, and [missed new code's replies](returned-row-is-still-copied.md).
To put the new fields back into the result would have needed no notes, but a migrated row has no place for them.

## Test

`after_a_rollback_only_the_actor_that_copies_a_returned_row_is_stopped`, which found the asked actor paused under the first fix, and `old_code_may_return_such_a_row_but_its_caller_may_not_store_it`.

## Cost

The task that copies stays old code, so rolling forward does not free it. `ALLOW_REMOVAL` does. A result that has no room for 32 bytes more for each such row is held back.
