# A restored cluster had half of a deploy

Reproduction: `restore-half-deployed`

Found by the review of `72f2b53`.

## How it showed

A cluster was lost just after an upgrade. Its export had the release on one kernel, and not even the module on another. After the restore, trades between the two hung.

## Cause

Only packets count for a cut, and the steps of a deploy go through a door.

## Fix

The restore finishes the deploy. Each founder loads every kernel at the cut, and gathers the released modules. A kernel's first batch in the new cluster installs and
follows those that are later than its own (`audit/src/sequel.rs`). To cut before the release was considered, and not built: it gives up confirmed requests, and
if a kernel had lost the module in a recovery it would hold every later export back.

## Test

`restores::a_restore_gives_every_kernel_the_releases_that_one_has`, which puts its store together from two exports, and so has no race.
It failed with the fix taken out.

## Cost

Each founder loads every kernel once, and not only its own. An export that has no checkpoints is replayed whole for that.

## Independent check

The code was read with a rollback, a kernel that lacks the app, and several releases at once in mind. Nothing was found, and nothing new was run.
