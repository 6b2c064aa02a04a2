# Moving the shared store as the manual says, while the cluster serves, leaves a gap that no node can fill

**Open.** An independent check of backups and upgrades found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/backups/moved-store-loses-history.py) is expected to fail.

Moving the shared store as the manual says, while the cluster serves, leaves a gap that no node can fill.

"To move a store, copy all its files." The copy is whole when it is made. Until their restart, nodes go on uploading to the old place,
and pruning what they have read back there. Those batches are then in neither the new store nor any data folder, so they go with the
old place. Every restart gets /readyz, and `crank status` shows nothing. The nodes do log a warning. No later export can be whole.

Promises: N166, D117.
Takes: more batches between the copy and the restarts than `--local-batches`, which is lowered here to save time.
Cause: a copy has the same `store-id`, so nothing tells the nodes to stop pruning (`compare_due` in crates/storage/src/uploader/mod.rs),
and `skip_gap` then passes over the hole. The manual asks for neither a stop nor a second copy.
Control: the same, with a second copy after the restarts.
