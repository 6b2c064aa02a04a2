# A firm that keeps reading its own cash at a snapshot which does not exist stops the cluster's control: its token cannot be revoked, and the day cannot be closed

**Open.** An independent check of the guards found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/guards/missing-snapshot-blocks-revocation.py) is expected to fail.

A firm that keeps reading its own cash at a snapshot which does not exist stops the cluster's control: its token cannot be revoked, and the day
cannot be closed. Each such order waits 10 s and gets 503 or 504, at every node, while the firm's token goes on working. All kernels are healthy.

Promises: D102 (a token can be revoked within seconds), D105 (only the principal that fills a queue is refused), and the remedy in
docs/operations/security.md for a principal that slows others: "revoke its token".
Takes: Tidewater, three nodes that are 1 ms apart each way, default limits, a token for `firm/f1/*`, and 480 reads a second to each node, of the 10,000
that it may send. A dropped snapshot or a mistyped id will do. With no delay at all, such reads still hold each order for 6 to 12 s.
Cause: crates/server/src/http/snapshots/mod.rs, `find`, calls `Control::amend` for every unknown id, and `read_at` lets any client reach it. `amend_for`
(crates/server/src/cluster/control/mod.rs) holds the node's one `amending` lock through a linearizable read, so those run one at a time. Revocations,
closes, drains and the steward's healing (`steer`) queue for that same lock, and their deadline passes while they wait.
