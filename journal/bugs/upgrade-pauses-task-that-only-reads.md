# An upgrade pauses the vat of an old task that only reads an array in its actor's fields

**Fixed.** An independent check found it.

An upgrade pauses the vat of an old task that only reads an array in its actor's fields. On 96095e44 the task ends.

Version 2 keeps cents where version 1 kept whole dollars, and has a `merge`. The task wakes, and returns `this.owners.length`.

Promises: D52, D53 (an upgrade stops no actor that it does not concern), N89.
Takes: a migration whose `down` rounds, and a task that waits across the deploy. The control's task reads a number.
Cause: `save` in crates/typescript/sdk/runtime/state.ts gives an ambiguous root back once any object of it was read, and the kernel refuses that,
though `owners` is not the field that is ambiguous.

## Fix

The kernel tells the guest whether every object and array among the fields is shown as it is stored (`AMBIGUOUS_SCALARS`). If so, to read one gives nothing back. It needs rules 3.

## Test

`old_writes::an_old_task_that_only_reads_an_array_is_not_held_back`.
