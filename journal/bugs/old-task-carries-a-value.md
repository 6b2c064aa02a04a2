# A row that an old task carried out of its map, or swapped, lost its new fields

Reproduction: none but its tests. It was left by [old-task-moves-a-row](old-task-moves-a-row.md) and [old-task-swaps-rows](old-task-swaps-rows.md).

Who found it is not recorded.

## How it showed

A task from before an upgrade took a frozen card out of its map and put it in another map, the root value, a message, an undo or its result. The card arrived thawed, and the request was confirmed.
If it swapped two cards while the migration had no `is_move`, the other one was frozen.

## Cause

The kernel dropped what old code could not see unless it found where the row had gone, and a row can go to more places than it can follow.

## Fix

The burden of proof is turned round. Old code never drops the new fields of a value that it has read unless the migration agrees, with `may_drop` (`mayDrop` in TypeScript). So nothing has to be followed for nothing to be lost.

| An old task that has read rows of a map | Happens |
|---|---|
| Removes one, and then only reads, removes and sleeps until it puts it back or [moves it](old-task-moves-a-row.md) | The fields go with the row, as before |
| Removes one after [other work](old-task-copies-then-removes.md), or does anything else, ends or fails while it is out, or takes out over 4 MiB | That crank is held back, unless `may_drop` (`kernel/src/apps/taken.rs`) |
| Destroys the actor | The same, for those rows and for the root value |
| Writes over one, whose value it gives to another row of the map, or with which another row exchanges a member, in any of its cranks | The same, unless `is_move` says which row is which (`kernel/src/apps/overwritten.rs`) |
| Writes over one in any other way | That is a change of the row, and `up` is shown it |

A value that `up` can make again from `down` has nothing to lose. A task that has not read a map since its rows had a later shape has no part of any, so it removes them freely. A rollback frees a task that is held, since the old shape is
then the whole truth, and a roll forward binds it again.

Three other designs were weighed. The fields cannot travel with the value, since an `i64` or a struct literal has no room for them. New code cannot wait for the old tasks of its actor, which may sleep for a day. And to demand both answers at
the deploy would refuse every migration that exists, though few ever meet such a task.

## What no fix can reach

A task that writes over a row may have sent its value elsewhere, or may swap two rows and change all that tells them apart. `(a, b)` to `(b + 1, a - 1)` makes the same asks as a transfer of `b + 1 - a`, and to copy a balance into a message and zero it
makes those of a withdrawal. The two need opposite results, so the kernel could only hold back every write of every old task. It takes the write for what it says, a change of that row. Nothing is dropped: the fields stay under their key, and `up`,
which is shown both values, can refuse.

## Test

`new_fields::*` has eight ways to carry a row and six to swap one, the same across rollbacks, and the ordinary tasks that must not be held. `in_flight::nor_are_they_mixed_up_if_the_migration_says_nothing_of_moves` was expected to fail before.
It now demands that the task waits, and the same summary once `is_move` is deployed. Five of these tests were seen to fail with the question of `may_drop` taken out. `the_same_holds_in_typescript` has a carry, a swap and two ordinary tasks,
and `stale::a_migration_says_whether_new_fields_may_be_dropped` asks TypeScript's migration directly.

`old-task-wipes-new-field` was run unchanged on this fix, and shows no bug.

## Cost

An old task that consumes a row, or destroys its actor, after new code has set a new field there, pauses its vat until a version with `may_drop` is deployed or the app is rolled back. So does one that calls another actor while it has such a row out,
one that happens to give a row the former value of such a row, as a transfer of a whole balance to an empty account does, and one that goes on after it has written over 2 MiB of them. A swap with an await between its writes is held at the second, and cannot be followed.

A saved task has three new members, which is a change of format. The guest ABI has a new variant, `Direction::Dropped`. An old task pays for up to four more runs of the migration for each row that it writes over. Those are changes of results.

## Independent check

An ordinary task [is held for nothing](old-task-held-for-other-work.md), and no safe fix is possible. The rest was read. Tidewater's migrations can all be undone exactly, so its upgrade holds no task. A task that is held names the actor, the map and both remedies in `crank vat list`.

The proof above holds. To hold back every write would pause each upgrade that adds a field, and to hold back none of the doubtful ones would mix up rows. For the same reason the holds that remain cannot go: a task that consumes a row makes the
same asks as one that carries it off.
