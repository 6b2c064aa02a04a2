# One reminder held up every close

**Fixed.** It covers K60, which an independent check of closes and feeds showed on real nodes.

## How it showed

A handler made a transfer and set a timer for next month. Ten closes of ten failed.

## Cause

Every timer that followed a change counted as an open trade.

## Fix

The kernel [adds up the changes](../adding-up-at-a-close.md), and a timer matters only if they do not come out. A trade's incident or waiting handler still holds up the close, and is listed where an operator can end it.

## Test

`kernel/closes::a_reminder_after_a_whole_trade_or_an_opening_lets_the_day_close`.

## Cost

A half trade that waits for a timer is missed if another difference makes up for it exactly.
