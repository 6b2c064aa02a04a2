# While the shared store is away, the close that was taken a second ago cannot be read, nor a call of a second ago traced: 503, "cannot read batch 1 of kernel 0 from the shared store"

**Open.** An independent check of feeds and closes found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/feeds/fresh-snapshot-needs-first-batch.py) is expected to fail.

While the shared store is away, the close that was taken a second ago cannot be read, nor a call of a second ago traced: 503, "cannot
read batch 1 of kernel 0 from the shared store". The checkpoint and all batches that they need are on every node's disk.

Promises: N177, and docs/operations/backups.md: "Requests never wait for the store".
Takes: `--archive`, some pruned history, and an outage of the store.
Cause: crates/audit/src/live.rs, `survey`, lists every segment back to batch 1 before anything is replayed. The index's backfill does the same.
Control: the store is there.
