# A close missed a half trade from before the switch of the rules

**Fixed.** Found by an independent check of recovery and the close.

## How it showed

A timer for a credit was set just before its debit, under rules 2. After `crank rules 3`, a close had 900 of 1,000.

## Cause

The switch spoiled the sum only for work that the old rules took for a trade, and those miss this kind.

## Fix

Any work that has begun and not ended spoils the sum.

## Test

`kernel/closes::half_a_trade_from_before_the_switch_of_the_rules_keeps_the_day_open`.

## Cost

With timers, the first close after the switch needs `--accept-difference`.
