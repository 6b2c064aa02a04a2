# A recovery inherited from a store that was away

**Fixed.** An independent check found it, and it came with d8b12ff8. If the store's folder was away during the install, look-ups of confirmed keys got a final 410, and exports lacked the old history. If it was down from the install on, all calls with text keys waited for it.

- **The cause.** The new generation claimed the empty place, and had no copy of its own of what it was to inherit there.
- **The fix.** [The inheritance](../inherited-history.md) is taken back, so a recovery reads, checks and copies all history again.
- **The test.** `a_generations_store_gets_the_history_that_the_nodes_had_pruned` shows that it has one. No test takes the store away during the install.
