# After a restore, the old cluster can run on beside the new one

**Open.** An independent check of the operator's tools found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/operator/k6-old-cluster-runs-on.py) is expected to fail.

K6. A cluster seems dead, since its machines are frozen, and is restored from its shared store. It then wakes. Both clusters confirm a sale of the same 100 shares.
So whatever the old one confirms is not in the cluster that goes on. In the control the old nodes are killed.
Promise: B2 and B4. Takes: a restore while the old nodes are only paused or cut off. docs/operations/backups.md warns of it.
Cause: crates/server/src/restoring.rs leaves no fence, such as a mark in the old store, which the old nodes read at every upload.
