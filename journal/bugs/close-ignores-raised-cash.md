# A close ignored an amount that a recovery had raised

**Fixed.** An independent check of closes and feeds found it.

## How it showed

A close had 300 too much, while the correction was listed as a dead letter.

## Cause

The escrow's own message lacked the bit that makes a trade.

## Fix

Every incident that the kernel opens after a loss is an open trade, and so is every incident of the escrow's messages. So is the recovery itself, until it has listed them: the tallies, the roll call, and each split actor's count. Under earlier rules the incidents count too, but a close can still slip in before all are listed.

## Test

`kernel/closes::no_cut_is_a_close_from_a_loss_until_its_incidents_are_closed`.

## Cost

All such incidents must be closed before the day can be, even those that moved no amount.
