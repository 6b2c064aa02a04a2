# After a step of all clocks, a node that had served no call refused text keys for ten minutes

**Fixed.** An independent check of [clock-step-refuses-text-keys](clock-step-refuses-text-keys.md) found it.

- **The cause.** If a kernel's first word came between the step and that kernel's following it, the wall clock counted as always fast, and the kernel's catching up as a freeze.
- **The fix.** A first word is also held against the wall clock as it would be without the steps since the node started.
- **The test.** A further case in `a_step_that_the_wall_clock_took_first_is_no_leap_but_a_fast_clock_hides_none`. It came with the fix. Before that, the check's script showed the refusals on real nodes.
- **The cost.** That of the earlier fix, which now also holds for a step before the first word.
