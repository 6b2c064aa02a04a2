# A frozen card that an old task moved arrived thawed

## How it showed

A task from before an upgrade copied a frozen card to another map, and set the first card's balance to zero. The money arrived thawed, with no incident.

## Cause

The kernel took each overwrite for a change in place, unless it looked like a swap. This one makes the same asks as a withdrawal.

## Fix

The kernel no longer guesses. Under [the new rule](../old-code-and-new-rows.md) the overwrite is held back, unless the migration's `merge` accepts it.
A `merge` that accepts every write has declared that the fields stay under their key, and then the copy is thawed as before.

## Test

The way "archive and blank" in `new_fields::an_old_task_is_held_back_until_the_migration_says_what_becomes_of_the_new_fields`.

## Cost

Every migration must be edited once.
