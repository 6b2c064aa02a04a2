# K72: a guest might overflow the native stack

**No bug.** An independent check of the documents listed it, since the optimiser had been turned on after [the bound](../depth-limit.md) was argued. Nobody has seen it.

`sandbox/frames::the_largest_frames_take_under_half_of_the_guests_stack` now measures the stack, with and without the optimiser, for four kinds of function that are built to have large frames.
The worst had taken 52 MiB of the 256 when it met our limit. The test will show if a new compiler comes near. That is a measurement, and still no proof.
