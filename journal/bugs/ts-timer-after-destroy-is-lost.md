# In TypeScript, a timer that is set after a destroy is lost

**Fixed.** An independent check of the kernel found it.

A method changes a field, uses `keepOnFailure` or `undoBy`, destroys its actor and sets a timer. It gets 200, and the timer never fires.

`destroyBare` in `runtime/state.ts` told the kernel of a second `Destroy` as the crank ends, which removed what came after the first.

**The fix.** That second `Destroy` only showed the kernel an earlier change with no undo. `destroy` now shows it first, and only where an undo or a waiver would hide it. A module must be built again to get this.

**The test** is `a_timer_that_is_set_after_a_destroy_fires`, which failed before.
