# A close missed a credit that was arranged before its debit

**Fixed.** It covers K20, which an independent check of closes and feeds showed on real nodes.

## How it showed

A signed close had 1,900 of 2,000, while the credit was a timer, a waiting handler or a dead letter.

## Cause

Only what followed a handler's first change counted as a trade.

## Fix

The kernel [adds up the changes](../adding-up-at-a-close.md). While they differ from the last close's, any unfinished work holds up the close. Differences that cancel exactly are not seen.

## Test

`kernel/closes::a_credit_that_is_arranged_before_its_debit_keeps_the_day_open` and `kernel/closes::every_close_of_generated_trades_adds_up_and_the_last_succeeds`.

## Cost

A day with a payment in or out of several steps, and any timer, needs `--accept-difference`.
