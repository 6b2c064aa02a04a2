# A request stalled though its undos had put every field back

**Fixed.** Found by an independent check of [the fix for K18](k18-undo-covers-whole-step.md), which had caused it.

## How it showed

One step set a status, and its undo reset that. A later step debited and moved the status on, and its undo refunded.

## Cause

Each undo was judged as it ended, before the same actor's older ones had run.

## Fix

Only the oldest undo that the failing task has for an actor is judged.

## Test

`a_change_that_an_older_undo_takes_back_does_not`, which stalled without the fix.

## Cost

A change that one of an actor's later undos forgets is not noticed, as before the fix for K18.
