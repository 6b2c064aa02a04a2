# `crank snapshot DEST --history FOLDER` writes a secure cluster's whole history where every user of the machine can read it

**Open.** An independent check of backups and upgrades found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/backups/snapshot-history-open-to-all.py) is expected to fail.

`crank snapshot DEST --history FOLDER` writes a secure cluster's whole history where every user of the machine can read it.

DEST itself is made private, and so is the folder of `crank history export`, "since a history holds all that an auditor's token guards".

Promise: security.md names only buckets and Parquet tables as the operator's to guard. The same mistake as archive-open-to-all.
Cause: `Options::write` in crates/cli/src/snapshot.rs calls `ObjectStore::create`, and not `create_privately`.
Control: `crank history export` to a new folder, under the same umask.
