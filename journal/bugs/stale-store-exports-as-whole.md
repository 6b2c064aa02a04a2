# An export from the shared store exits with 0 and `"short": []`, though one kernel's uploads stopped long ago

**Open.** An independent check of backups and upgrades found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/backups/stale-store-exports-as-whole.py) is expected to fail.

An export from the shared store exits with 0 and `"short": []`, though one kernel's uploads stopped long ago.

The bucket answers 503 SlowDown to writes under one kernel's prefix, while both kernels confirm calls for 35 s. The store then shows
that the cluster lived on, but the export and its replay pass, and the restored cluster lacks all that this kernel confirmed meanwhile.

Promises: D117 (an export from the store says so if it is short), N167.
Cause: `shortfalls` in crates/audit/src/shortfall.rs measures only batches that the cut leaves out. Nothing in the store says
how recently a kernel's tail was current, so a kernel that cannot upload looks like an idle one.
Control: the same cluster beside it with no fault, whose restore has every firm.
