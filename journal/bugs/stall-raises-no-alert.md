# A request stalls, so the books do not balance, and no metric changes: `CrankRequestStalled` never fires, no node logs anything, and `crank status` is green

**Fixed.** Found by an independent check of what users do.

## How it showed

A request stalled while no client waited for it. No metric changed, so `CrankRequestStalled` did not fire.

## Cause

The alert counted answers at the door.

## Fix

Each replica gives its kernel's count as `crank_replica_stalled_tasks`, and the alert fires until all are closed. `crank status` still leaves them to `crank incidents list`.

## Test

`dead_letters_and_stalled_tasks_are_listed`, and the alert's own test.
