# A cancelled timer kept its place in a line

Reproduction: `cancelled-timer-keeps-its-place`

Found by an independent check of the kernel.

## How it showed

A timer's transaction waited for funds, and the timer was cancelled or its actor destroyed. Funded payments were refused until its deadline.

## Cause

Nothing woke that transaction.

## Fix

The entry of a timer that has fired names its transaction. The commit of a cancel has that run again, and so end.

## Test

`kernel/places::it_ends_when_its_timer_is_cancelled_or_its_actor_destroyed`

## Cost

One look-up for each cancel.
