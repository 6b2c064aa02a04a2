# The close that a cluster was restored to fails `--check --keys`, if that cluster writes it out again

**Fixed.** An independent check of [the fix for restored closes](restore-forgets-all-closes.md) found it. The folder that it was restored from still passes, and so do earlier closes.

**Cause.** Where a history ends at a snapshot, its signers say how late the next batch is. That is the restore's own, which repeats the time of the one before, so the close seems too late.

**Fix.** The signers pass over that batch, [as the check does](restored-close-fails-its-check.md).

**Test.** `a_cluster_that_was_restored_to_a_close_signs_it_so_that_it_passes_its_check`.
