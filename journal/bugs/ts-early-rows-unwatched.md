# In TypeScript, a stale row could be written back if many were read after it

Reproduction: none but its test. It was left by [ts-stale-write-wins](ts-stale-write-wins.md).

Who found it is not recorded.

## How it showed

A handler read a row, then 256 others, waited, and wrote the first from its copy. A confirmed write was lost.

## Cause

Only the last 256 rows were watched, and a write to any other was let through.

## Fix

A reading is now a name and a digest of the bytes as they arrived, so about 4,000 fit in 768 KiB. Beyond that the oldest are still dropped, but the table is marked. A write to a
row of that table which is not watched throws, and says to read the row first. It goes through only if the row is absent, and either it is a removal or every dropped row was absent too.

## Test

`stale::a_write_fails_if_it_would_undo_a_change_that_its_handler_has_not_seen` has the first case, which was expected to fail before. `a_row_that_is_no_longer_watched_must_be_read_again` goes past the new bound.

## Cost

A task can hold more for its readings. One that has read over 4,000 rows and has waited must `get` a row before it writes it, even if nobody has changed it. A row that is only read is no longer asked for again as the task waits.

## Independent check

The code was read, and nothing was found. A handler can scan as many rows as before, about 5,300. The six reproductions of the TypeScript SDK were run unchanged, and show no bug.
