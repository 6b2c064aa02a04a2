# To cancel a timer failed its handler once the actor had split or merged

K82. It took a timer that was set or cancelled through `nearest`. `cancel` answers at once, and the timer may be firing on another kernel at that moment, so [no answer could be true](split-cancel-misses-timer.md), and the handler failed.

## Fix

A crank can now wait for another kernel by running again. So the cancel is a call with no guest to the part that the timer's number names (`crank/txn/timers.rs`). That part locks the timer, and drops it when the crank commits.
This serves plain methods and the cranks of workflows too, so no interface has changed.

## Test

`split_timers` cancels from every part after a split and a merge, races a cancel with its timer, and fails a workflow's crank after its cancel. Each met the old refusal before.

## Cost

Such a cancel takes a round trip. On several kernels, a workflow at an actor with an escrow saves its image before it is resumed, since that run may have to be repeated.
