# After one gap in the history, no backup has anything later

**Open.** An independent check of the operator's tools found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/operator/k10-one-gap-ends-all-backups.py) is expected to fail.

K10. One early segment is lost from the shared store after the nodes have pruned it. The cluster serves on, and later history and checkpoints reach the store.
But no backup has anything after the gap: a live export fails, and the export from the store restores only what came before. The control loses no file.
Promise: D90 and D117. Takes: the loss of one pruned file, at any time in the cluster's life.
Cause: crates/audit/src/export.rs and `end_before_gap` in crates/audit/src/source.rs: an export cannot begin at a checkpoint.
