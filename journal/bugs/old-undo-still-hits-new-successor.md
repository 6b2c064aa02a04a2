# An undo from before `crank rules 3` credits a successor that began with a row, or that was revived

**Fixed.** An independent check of [the first fix](successor-made-after-switch-is-hit.md) found it.

**Cause.** A name counted as taken only once its fields were changed, and no longer after a `destroy` that was undone.

**Fix.** Any first message with an effect takes it, and so does the undo of that `destroy`.

**Test.** Two more cases of `an_old_undo_does_not_reach_an_actor_that_was_made_after_the_switch`, which failed without the fix.
