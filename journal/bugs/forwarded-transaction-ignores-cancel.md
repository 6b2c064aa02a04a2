# A cancel never found a transaction that was forwarded to

Reproduction: `forwarded-transaction-ignores-cancel`

Found by an independent check of the kernel's transactions.

## How it showed

A workflow debited with an undo, and forwarded to a transaction that waited for funds. Cancels got 504 for ever.

## Cause

Such a root did not note whom it answers, since it could not always be dropped.

## Fix

It always does. A cancel applies the rule for the point of no return to what the forwarder has left, as it does for a call that is still queued.

## Test

`kernel/true_endings::a_cancel_reaches_a_transaction_that_a_workflow_has_forwarded_to`

## Cost

None.
