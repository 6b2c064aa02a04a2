# A key of format 5 that expired in format 8 ran again

**Fixed.** An independent check of the upgrade found it. No history was lost.

- **The cause.** No index has format 5, and the node did not ask the kernel, which has [a trace of that key](text-key-runs-again-after-a-gap.md).
- **The fix.** It asks. Keys that had expired before format 8 are [still open](k76-earlier-key-has-no-look-up.md).
- **The test.** Only that of the traces, in the kernel. None takes a key through the three upgrades.
- **The cost.** In a cluster that comes from format 5, one more read for each new text key.
