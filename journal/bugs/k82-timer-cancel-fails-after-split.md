# To cancel a timer fails its handler once the actor has split or merged

**Open.** An independent check of the known issues listed it. No fix is possible with today's `cancel`.

K82. It takes a timer that is set or cancelled through `nearest`. `cancel` answers at once, and the timer may be firing on another kernel at that moment, so [no answer could be true](split-cancel-misses-timer.md).
A fix needs a `cancel` that waits, which is a new interface.

The branch cannot tell a run in which the timer has just fired from one in which it has not, so either answer is false in one of them. To pass the cancel on and say yes would let the timer fire after that yes, whenever its kernel is cut off.
To run the handler again at the timer's part would let later messages overtake it (B7), and cannot be done after its first crank.
The handler therefore fails, with no effect and with advice, and the guide has always said to keep timers at the home. `a_timer_can_be_cancelled_after_a_split` is expected to fail.
