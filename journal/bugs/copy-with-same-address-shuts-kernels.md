# Copies of the data folders that start with the live nodes' own `--advertise` shut every kernel of the live cluster, until a forced recovery

**Open.** An independent check of the core found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/core/copy-with-same-address-shuts-kernels.py) is expected to fail.

Copies of the data folders that start with the live nodes' own `--advertise` shut every kernel of the live cluster, until a forced recovery.

Clones of the three machines boot with their settings unchanged, as in a drill with disk snapshots. The live nodes run and answer, so the copies should refuse to start. They do not.
The operator stops the clones and restarts the live nodes, on their intact disks. Every kernel, the control plane too, then says "shut: the disks of nodes 1, 2, 3 are blank or damaged".

Promise: N141, "A copy of a data folder refuses to start while its node still runs" (CHANGELOG.md). docs/operations/backups.md does warn against starting copies.
Takes: copies started where they can reach the cluster, with the same --advertise. No node is down or out of reach.
Cause: `find_original` in crates/server/src/cluster/join/original.rs asks nobody if the address is the listed one, and `Membership::establish` skips `is_taken` likewise.
Each live node then hears of a later start at its own address, starts itself again, and `complete_comeback` in comeback.rs marks its logs as damaged.
