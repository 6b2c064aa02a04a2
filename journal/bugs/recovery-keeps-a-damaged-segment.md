# A recovery kept a damaged segment, and gave no warning

**Fixed.** An independent check found it, and it came with d8b12ff8. Without a store, and with one bit flipped in the survivor's old history, new text keys got 503 after the recovery, and feeds hung.

- **The cause.** The survivor linked its old files unread. The gap was then never declared lost, since the backfill went by the names of files, and the index waited for it.
- **The fix.** [The inheritance](../inherited-history.md) was taken back at first. Now the latest old history is read back, an index takes a segment that nobody can read for lost, and no new key waits for a gap.
- **The test.** `a_segment_whose_last_copy_is_damaged_is_reported_and_stops_no_new_key`.
