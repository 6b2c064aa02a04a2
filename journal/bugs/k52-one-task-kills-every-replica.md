# One task that went on growing killed every replica

**Fixed.** It covers K52, which an independent check of the guards showed on real nodes.

## How it showed

A handler stored a megabyte after each sleep. All three nodes died, and again after their restart.

## Cause

Only a handler's first step was judged when memory was full.

## Fix

Every step is. A later one may add 4 KiB of state and messages, and an undo anything, so that short tasks end well. After 16 calls a task may add nothing. A step that a sleep began is put off, and one that a reply began fails.

A follower that is full by itself cannot make batches say so. It [restrains](../sharing-memory.md) the calls that have filled it, in an open cluster too.
A node that builds a new replica from a peer's checkpoint looks at its memory before each piece, and gives the copy up if that is full.

## Test

`kernel/memory::while_memory_is_full_no_task_or_undo_goes_on_growing`, and `a_copy_that_does_not_fit_in_memory_is_given_up` in the archive's tests.

## Cost

While memory is full, admitted work may fail, and stalls if it has effects without undos.
