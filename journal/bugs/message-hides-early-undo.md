# A one-way message hid that an undo stood before its change

Reproduction: `message-hides-early-undo`

Found by an independent tester of the core.

## How it showed

A handler at a split concert of 100 seats made a change and sent a message, each with its undo. It then registered the undo of taking 500 seats, and was refused them. The answer was `failed`, and there were 600.

## Cause

The message passed for the change that the last undo followed, though it had an undo of its own.

## Fix

Such a message no longer counts, so the task stalls and that undo is not sent. This came with the fix of [undo-sent-for-refused-change](undo-sent-for-refused-change.md), which has the cost.
At first it missed a message whose undo stands before it. The random handlers of [early-undo-at-split-actor](early-undo-at-split-actor.md) found that.

## Test

`regrets::a_message_with_its_own_undo_is_not_the_change_that_a_later_undo_is_for`, in both languages.
