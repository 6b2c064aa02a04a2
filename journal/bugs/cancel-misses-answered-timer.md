# A cancel missed the timer of a confirmed request

Reproduction: `cancel-misses-answered-timer`

Found by an independent check of the kernel's transactions.

## How it showed

A transaction returned a `Timer` that a part had set. The next request's cancel came before the `Commit`, said false, and the timer fired.

## Cause

Cancelling a timer took its lock, and setting it took none.

## Fix

Setting it takes the lock.

## Test

`kernel/decided::its_timer_can_be_cancelled`

## Cost

One lock for each timer that a part sets.
