# The close that a cluster was restored to fails `--check --keys`, if that cluster writes it out again

**Open.** An independent check of [the fix for restored closes](restore-forgets-all-closes.md) found it. The folder that it was restored from still passes, and so do earlier closes.

**Cause.** Where a history ends at a snapshot, its signers say how late the next batch is. That is the restore's own, which repeats the time of the one before, so the close seems too late.

**No fix was tried.** The signers would have to pass over that batch, [as the check does](restored-close-fails-its-check.md).

**Test.** Its reproduction is expected to fail.
