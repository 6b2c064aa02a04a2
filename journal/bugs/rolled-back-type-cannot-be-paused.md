# After a rollback and a restart, actors of the new version's types could not be paused

Reproduction: `rolled-back-type-cannot-be-paused`

Found by an independent tester of the operator's tools.

## How it showed

A type that only the new version had kept its timer going after a rollback. A node that had restarted since answered 404 to a pause of such an actor, and to a look at its state.

## Cause

A node learned types from the active modules alone, and remembered others only in memory.

## Fix

A kernel lists, with each app, its other releases that have types which the active one lacks.

## Test

`an_actor_of_a_type_that_was_rolled_back_can_be_paused_after_a_restart`.
The reproduction showed the bug before the fix, and no longer does. No test here was run without the fix.

## Cost

Protocol 6 changes: a listed app has a new field.

## Independent check

An independent tester ran the reproduction again with real nodes, and it no longer showed. The fix was only read besides.
