# A recovery inherited from a store that was away

**Fixed.** An independent check found it, and it came with d8b12ff8. If the store's folder was away during the install, look-ups of confirmed keys got a final 410, and exports lacked the old history. If it was down from the install on, all calls with text keys waited for it.

- **The cause.** The new generation claimed the empty place, and had no copy of its own of what it was to inherit there.
- **The fix.** [The inheritance](../inherited-history.md) was taken back at first. Now a generation claims its place only beside the old store's id, and the survivors keep their files and indexes.
- **The test.** `a_recovery_needs_no_store_and_claims_no_empty_place`.
