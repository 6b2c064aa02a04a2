# A reminder held up every close once its handler waited

**Fixed.** Found by an independent check of closes and audits.

## How it showed

A handler made a transfer and set a timer, whose handler waited for a condition. Every close failed, even with `--accept-difference`.

## Cause

[The fix of K60](k60-timer-blocks-every-close.md) overlooked a timer's mark of a trade only until it fired. Its task then inherited the mark.

## Fix

Under rules 3 a timer's handler begins outside any trade. If it holds the other half of one, [the sums](../adding-up-at-a-close.md) show that.

## Test

`closes::a_timer_whose_handler_waits_keeps_the_day_open_only_if_its_trade_is_half_made`. Without the fix the whole trade could not close.

## Cost

As for the timer itself, such a half trade is missed if another difference makes up for it exactly.
