# A recovery forgot a close that its survivor had missed

**Fixed.** An independent check of the operator's tools found it. The store described it, and the report did not name it.

- **The cause.** Closes were taken only from the maps.
- **The fix.** Those in a store that are later than the maps' last are kept too, or listed if their batches are lost.
- **The test.** `a_close_that_the_survivor_has_missed_is_kept`.
