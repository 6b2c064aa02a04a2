# A branch did not take back a handler's second change

Reproduction: `second-change-not-taken-back`

Found by an independent tester of the core.

## How it showed

`apply(-1); undo(+1); apply(-40); fail` was `failed` while the concert was whole, with all 100 seats left. At a branch that had to ask the home for the 40, it was `stalled` with 60.

## Cause

The kernel withheld the [revert](undo-lost-at-branch.md) if the task had any earlier undo to its own actor, since that might be for the same change. It did so even if that undo had covered a change of its own.

## Fix

A task remembers whether it has committed such an undo with nothing to cover. Only then is the revert withheld.

To send it always would be simpler. But `undo(+40); sleep; apply(-40); fail` would then give the seats back twice behind a `failed`, where it now stalls with the right amount.

## Test

`regrets::a_branch_takes_back_a_second_change_if_the_first_has_its_own_undo`, in both languages. It was seen to fail without the fix.
`a_branch_does_not_take_back_a_change_that_an_earlier_undo_may_be_for` guards what must still stall.

## Cost

A task's record has one more byte, within format 5. An undo that follows one change and is written for the next as well, against [the guide](../../docs/guide/splitting.md#holds), is now sent beside the revert.
It was already sent whole at a home, and after a refusal.
