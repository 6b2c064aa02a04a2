# One gap in the history made an upgraded kernel refuse all text keys

**Fixed** for a gap in format 8. An independent check of the upgrade found it. It came with [the traces of keys](text-key-runs-again-after-a-gap.md).

- **The cause.** Keys that expired before format 8 left no trace, and an index was read only back to its last gap. The index of that time lay in the history unread.
- **The fix.** An index takes in the runs from before the upgrade beyond a gap that is lost for good. A key of which the kernel has no trace is looked for there.
- **What is left.** If the gap lies before the upgrade, as with `--accept-gaps`, nothing records the keys that expired in it. Text keys are then refused, since any might run twice.
- **The test.** `a_gap_after_the_upgrade_refuses_only_the_keys_that_were_used`.
