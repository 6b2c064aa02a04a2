# After `crank upgrade`, the continuous backup cannot be restored until every kernel has taken a new checkpoint

**Open.** An independent check of the operator's tools found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/operator/upgraded-store-cannot-be-restored.py) is expected to fail.

After `crank upgrade`, the continuous backup cannot be restored until every kernel has taken a new checkpoint.

A cluster with a shared store is upgraded as the manual says, serves, and then loses its disks. `crank history export --from STORE` and
`crank replay` both pass. But `crank node --restore` exits with "running it gives another hash". All that was confirmed since the upgrade is
in the store, and no command brings it back. Checkpoints go by bytes, fuel and clean stops, so one quiet kernel keeps this so for as long as it is quiet.

Promises: D90, D117, N168 and N183 (a restore from the shared store; the upgrade works with a shared store).
Takes: an upgrade with --archive, and the manual's restore. Default settings.
Cause: crates/audit/src/restore.rs, `restore_into`. For the upgrade it deposits segments in the new store, but not the converted checkpoint, and no
uploader sends that later. For a restore it begins at `checkpoints(id).last().unwrap_or_default()`, so at batch 0, and runs format 5's batches.
A replay does not notice, since it converts again at the seam.
