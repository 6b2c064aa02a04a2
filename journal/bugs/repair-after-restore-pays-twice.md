# After a restore no repair was refused, so a retry paid twice

**Fixed.** An independent check of the operator's tools found it.

## How it showed

A dead letter came back with a restore. Its retry paid an outside server under a second key.

## Cause

`may_repeat` read only the forced recoveries.

## Fix

By [one rule for all repeats](../repeats-after-a-loss.md), a repair needs consent unless its request bears the mark of the last restore, which only younger requests do.

## Test

`kernel/lost_repeats::after_a_restore_only_the_repairs_of_older_requests_need_consent`.

## Cost

One flag for each repair of an older request.
