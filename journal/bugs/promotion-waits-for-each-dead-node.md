# A promotion took 25 s for each dead node

**Fixed.** An independent check of sites found it. It took a lost site that drops packets.

- **The cause.** The command called each dead node's address in turn, five times over, and waited 5 s for each.
- **The fix.** It calls them all at once.
- **The test.** None, since only the time differs.
