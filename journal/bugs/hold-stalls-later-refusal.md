# After any hold, a plain refusal at a split actor stalled

Reproduction: `hold-stalls-later-refusal`

Found by an independent tester of the fixes of undo pairing.

## How it showed

`hold; commit; undo; sleep; apply; undo; apply`, with the last change refused, was `failed` and clean while its actor was whole. Split, it was `stalled`, and an amount stayed taken until an operator acted.

## Cause

The writes of a hold that is released look like a change that an undo follows. So [an earlier fix](early-undo-at-split-actor.md) doubted the undos of every later crank of a task that had taken a hold.

## Fix

Only a crank that has itself written or removed a hold's row is doubted.

## Test

`regrets::a_hold_of_an_earlier_crank_does_not_stall_a_refusal`, in both languages. `nor_is_the_release_of_an_earlier_cranks_hold` guards the other side.

## The rest

[An exact rule](../undo.md) has replaced this fix, and closed the cases that it left open.
`commit_undoable` registers its own undo, and a released hold needs none. `regrets::a_hold_that_was_committed_with_an_undo_does_not_stall_a_later_refusal` shows it.
