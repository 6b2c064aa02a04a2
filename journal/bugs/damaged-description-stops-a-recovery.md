# A stray file among the stored snapshots stopped a recovery in a cluster

**Fixed.** An independent check of the fixes to restores found it. It came with [the fix for forgotten closes](recovery-forgets-a-close.md).

- **The cause.** An unreadable description was an error.
- **The fix.** It is a warning in the report. It has no test.
