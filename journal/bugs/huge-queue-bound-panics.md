# A huge bound on a queue made a node panic

**Fixed.** Found by an independent check of the core.

## How it showed

A node took `--queued-requests 18446744073709551615`, and then panicked.

## Cause

Other bounds are multiples of that one.

## Fix

It is refused above 2³² − 1, as is `--operations`.

## Test

`a_bound_that_would_overflow_is_refused`.
