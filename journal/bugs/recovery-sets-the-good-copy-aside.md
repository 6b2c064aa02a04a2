# A recovery set the only good copy of a segment aside

**Fixed.** An independent check found it, and it came with d8b12ff8. With one bit flipped in an old segment in the store, the report had no warning. Afterwards new text keys got 503, feeds hung and exports failed, although the survivor had had the segment intact.

- **The cause.** Only the store's last segment was read. The nodes then left all older history to the store, and the index could not be rebuilt past the damage.
- **The fix.** [The inheritance](../inherited-history.md) was taken back at first. Now the survivor keeps its files and its index, and sends the new store any segment that is damaged in the old one.
- **The test.** `a_segment_that_is_damaged_in_the_store_is_taken_from_the_survivor`.
