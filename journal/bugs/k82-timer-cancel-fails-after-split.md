# To cancel a timer fails its handler once the actor has split or merged

**Open.** An independent check of the known issues listed it, and no fix has landed.

K82. It takes a timer that is set or cancelled through `nearest`. `cancel` answers at once, and the timer may be firing on another kernel at that moment, so [no answer could be true](split-cancel-misses-timer.md).
A fix needs a `cancel` that waits, which is a new interface.
