# A stalled request refunded twice if its own refund had called a tally

**Fixed.** Found by an independent check of [the fix for withheld refunds](owed-refund-is-withheld.md), which had caused it.

## How it showed

The request made the undo's very call itself, and then failed. The wallet got 100 too much.

## Cause

A call counted as taken back if it had brought any undo, even another actor's.

## Fix

A call stands if it has left a change with no undo, and has brought none for its own actor.

## Test

`nor_if_that_call_has_brought_another_actors_undo`, which failed without the fix.

## Cost

If that lasting change was only an event, a refund that is owed waits for the operator. A call that was forwarded is judged as before.
