# A restore said nothing of a damaged store

**Fixed.** An independent check of the operator's tools found it. One flipped bit in a tail left 7 of 100 requests.

- **The cause.** Only exports looked at whether a tail was lost.
- **The fix.** The report warns of each such tail, by its store and kernel.
- **The test.** `a_restore_names_a_damaged_tail`.
