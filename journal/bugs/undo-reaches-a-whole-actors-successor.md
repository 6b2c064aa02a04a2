# An escrow's undo gave its amounts to the successor of an actor that never split

Reproduction: `kernel/stormy_shops::an_undo_leaves_alone_the_successor_of_an_actor_that_never_split`

Found by an independent check of [the escrow's move into the kernel](../the-kernels-escrow.md). By reading, the SDKs' escrow had it too.

## How it showed

A handler took 30 of a shop's 100 seats with `apply_undoable`, and slept. The shop was destroyed, and opened anew with 10. The handler failed, and the new shop had 40.
If the old shop had split and merged before, the new one kept its 10.

## Cause

[revert-crosses-a-destroy](revert-crosses-a-destroy.md) tells an actor from its predecessors by the number of their last split. An actor that never split leaves nothing
when it is destroyed, so its undo and its successor both have the number 0.

## Fix

A home notes that it has given an undo. If it is then destroyed, it leaves a status row, as if it had split once. The price is that row, for each destroyed actor that has used an undoable change.

To give each status the number of the crank that first wrote it would leave nothing. That was not built: the number would have to hold across lost batches.
