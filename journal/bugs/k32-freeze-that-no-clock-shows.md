# A trade that waited through a freeze which no clock showed could settle twice (K32)

**Fixed.** It was known since [the fix for paused nodes](paused-node-applies-twice.md).

- **The cause.** A node measures its absences by its own clocks, and a paused virtual machine stops both.
- **The fix.** A call that is read after the freeze is [looked up](k113-late-repeat-runs-again.md) first, and refused. That leaves a call whose look-up came before the freeze, or that relies on the word that its kernel has forgotten nothing. The door now sees the kernel's time leap against its own clocks, and adds the leap to the age of such calls (`node/src/leap.rs`).
- **The test.** The story `a_repeat_that_waited_through_a_freeze_which_no_clock_shows_has_no_second_effect`. No real machine was frozen so.
- **The cost.** After a leap of over half the key window, that node turns away keys with no age for up to ten minutes.
