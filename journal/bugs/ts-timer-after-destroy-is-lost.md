# In TypeScript, a timer that is set after a destroy is lost

**Open.** An independent check of the kernel found it.

A method changes a field, uses `keepOnFailure` or `undoBy`, destroys its actor and sets a timer. It gets 200, and the timer never fires.

`destroyBare` in `runtime/state.ts` tells the kernel of a second `Destroy` as the crank ends, which removes what came after the first.

`a_timer_that_is_set_after_a_destroy_fires` is expected to fail.
