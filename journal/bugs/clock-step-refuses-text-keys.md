# After a step of all clocks, nodes refused calls with a text key or none

**Fixed.** An independent check of this round's fixes found it.

- **How it showed.** All clocks were set forward by an hour, and some nodes answered new calls with 503 for up to ten minutes.
- **The cause.** A kernel's time follows the step a moment after the node's wall clock, and a word in between used up the step. So [the fix for K32](k32-freeze-that-no-clock-shows.md) took it for a freeze.
- **The fix.** A time that the node's wall clock has already shown is no leap. The least lead that this clock has had over the kernel is taken off first, so a clock that was always fast hides no freeze.
- **The test.** `a_step_that_the_wall_clock_took_first_is_no_leap_but_a_fast_clock_hides_none`.
- **The cost.** Two cases cannot be told apart by these times. If one node's clock alone is set forward and stays so, that much of a later freeze of both its clocks goes unseen. And a node whose clock is set only after it has heard the kernel's new time still takes the step for a freeze.
