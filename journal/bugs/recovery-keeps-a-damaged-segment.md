# A recovery kept a damaged segment, and gave no warning

**Fixed.** An independent check found it, and it came with d8b12ff8. Without a store, and with one bit flipped in the survivor's old history, new text keys got 503 after the recovery, and feeds hung.

- **The cause.** The survivor linked its old files unread. Probably the gap was then never declared lost, since the backfill goes by the names of files, and the index waited for it.
- **The fix.** [The inheritance](../inherited-history.md) is taken back, so a recovery reads, checks and copies all history again.
- **The test.** `a_segment_whose_last_copy_is_damaged_is_reported_and_stops_no_new_key`.
