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

## Still open

`hold; commit; undo; apply`, with no other wait before the refusal, still stalls at a split actor. The answer is true, and the undo is listed.
`regrets::nor_does_a_hold_that_was_just_committed` shows it, and is expected to fail.

To the kernel a commit and a release are the same writes. Two fixes were considered and not built, for lack of time: a new ask by which both libraries say which it was, and
to mark a hold's and a release's writes as bookkeeping, which changes what counts as an effect in every handler that holds. To undo the earlier fix would be worse, since that bug made money.
