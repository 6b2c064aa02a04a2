# One task that went on growing killed every replica

**Fixed in part.** It covers K52, which an independent check of the guards showed on real nodes.

## How it showed

A handler stored a megabyte after each sleep. All three nodes died, and again after their restart.

## Cause

Only a handler's first step was judged when memory was full.

## Fix

Every step is. A later one may add 4 KiB of state and messages, and an undo anything, so that short tasks end well. After 16 calls a task may add nothing. A step that a sleep began is put off, and one that a reply began fails.

A new replica is still copied to a node before anyone knows that it fits.

## Test

`kernel/memory::while_memory_is_full_no_task_or_undo_goes_on_growing`.

## Cost

While memory is full, admitted work may fail, and stalls if it has effects without undos.
