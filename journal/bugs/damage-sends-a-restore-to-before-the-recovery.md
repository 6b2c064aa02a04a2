# Damage sent a restore back to before the last recovery

**Fixed.** An independent check of the fixes to restores found it. It came with [the fix for unfilled stores](restore-soon-after-recovery-loses-old-history.md). One flipped bit in an idle kernel's last segment, or a clone's file in `beside/`, left 10 of 20 requests, with exit 0.

- **The cause.** `SharedStore::reach` gave zero both for an empty store and for one of which it could not tell.
- **The fix.** It tells those apart, and only a store that is known to be behind is passed over.
- **The test.** `a_generations_store_counts_only_once_it_is_filled_and_is_never_passed_over_in_silence`, for the clone's file. The fix costs nothing.
