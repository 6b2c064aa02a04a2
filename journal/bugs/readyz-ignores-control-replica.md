# Replacing disks one at a time, just as the manual says, loses every disk of the control plane

**Open.** An independent check of the core found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/core/readyz-ignores-control-replica.py) is expected to fail.

Replacing disks one at a time, just as the manual says, loses every disk of the control plane. Nothing then heals, joins or moves, and no token can be revoked, until a forced recovery.

The manual says: "Before replacing the next, wait for /readyz, and for crank_index_missing_batches to reach 0". But /readyz is 200 while the node's replica of the control kernel is
still blank. On a node that holds no other kernel, it is 200 at once. Once that kernel is shut, /readyz stays 200, so the procedure goes on and wipes its last good disks too.

Promise: D72 (/readyz is 200 only while the node's replicas serve), D78, and docs/operations/recovery.md, "Replacing a node or a disk".
Takes: five nodes, of which two hold only the control kernel, and a script that goes on as soon as /readyz is 200.
Cause: `is_needed` in crates/server/src/http/probes.rs leaves the control kernel out of /readyz, and not only out of /readyz/traffic.
