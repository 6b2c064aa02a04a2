# One gap in the history makes an upgraded kernel refuse all text keys

**Open.** An independent check of the upgrade found it. It came with [the traces of keys](text-key-runs-again-after-a-gap.md). Before them, such a key could run twice, which is worse, so the fix stays.

- **The cause.** Keys that expired before format 8 left no trace. If the index then has a gap for good, nothing says whether a key is new. That is so with `--accept-gaps`. But if the gap is in format 8, the earlier index still lies in the history, and is not read.
- **A way to fix it.** Let the index hold the runs from before the upgrade beyond a gap, and ask the kernel only about the batches between. Or seed the traces from that index at the upgrade.
