# An export from a healthy cluster's store said that idle kernels had stopped writing

**Fixed.** Found by an independent check of the operator's tools.

## How it showed

After 40 s of quiet one request came, and an export in the next five seconds exited with 1. The same check saw the reverse: an export passed with the given-up past of a kernel that could not upload since its forced recovery.

## Cause

The busy kernel's mark leapt, and the others follow only at their next turn. And while all else is idle, no mark moves.

## Fix

An export waits up to ten seconds for marks that differ. If the cluster died just then, it still says that there may be more, which is true. It is also short if any kernel has heard of an era that the store lacks.

## Test

`the_marks_of_idle_kernels_are_waited_for` and `an_export_is_short_if_a_peer_has_heard_of_a_forced_recovery_that_the_store_lacks`.

## Cost

None.
