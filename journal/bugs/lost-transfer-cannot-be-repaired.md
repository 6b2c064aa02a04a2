# The lost half of a transfer could not be mended

**Fixed.** Found by an independent check of the operator's tools.

## How it showed

After a forced recovery two firms had 95 of 100. The incident was of the method `#escrow`, whose call got 403 and whose retry got 409.

## Cause

Repairs were calls to the app's methods, and a transfer is made by none.

## Fix

On an incident that a loss has caused, a call to `#escrow` makes the change that the incident names, or takes it back (`commands/lost_changes.rs`). It needs consent, takes no other amounts, and [is made once](half-transfer-mended-at-both-ends.md). That covers a transfer's sides and coordinator, a branch's change, an undo and the commit of a hold.

## Test

`the_half_of_a_transfer_that_is_lost_can_be_made_and_the_half_that_stands_taken_back`.

## Cost

None.
