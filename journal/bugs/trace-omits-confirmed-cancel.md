# A trace left out a cancel if it found the outcome without it

**Fixed.** An independent check of clients' records found it.

## How it showed

A request was cancelled while it waited for another server. Its trace had no cancel. A cancel that was refused was seldom shown either (K80).

## Cause

A trace looked for cancels only if it had found no outcome.

## Fix

It always looks.

## Test

`traces::a_trace_has_a_cancel_even_if_its_outcome_is_found_without_that`. It was not run without the fix, but the reproduction was.

## Cost

Every trace reads, but does not run, the later segments of its request's kernel.
