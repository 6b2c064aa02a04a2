# In the Parquet tables, the answer to a forwarded request had no status

**Fixed.** An independent check of feeds and closes found it.

## How it showed

In `crank history parquet`, the row that `answered` a forwarded request had no `status`, `result` or `failure`.

## Cause

That delivery runs no handler, so the kernel notes no outcome for it.

## Fix

The row takes them from the reply that it delivers. It still has no actor or method, which are in the row of its `request`.

## Test

`tables::the_row_that_answered_a_forwarded_request_has_its_status`. It was not run without the fix, but the reproduction was.

## Cost

None.
