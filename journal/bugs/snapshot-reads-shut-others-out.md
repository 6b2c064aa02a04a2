# One firm's reads of a snapshot had all others refused

**Fixed.** An independent check of the guards found it. Half of one firm's reads of the close got 429 for another's.

- **The cause.** The node had one queue of 256 reads, which knew no principal.
- **The fix.** Each principal may have 256, and principals take `Turns`.
- **The test.** `a_principal_does_not_wait_behind_the_backlog_of_another`.
- **The cost.** None.
