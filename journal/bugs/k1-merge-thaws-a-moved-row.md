# Old code that swaps rows leaves their new fields behind

**Open.** An independent check of apps found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/apps/k1-merge-thaws-a-moved-row.py) is expected to fail.

K1: after a rollback, old code swaps two rows. The frozen card arrives thawed, and the other is frozen. The call gets 200, and there is no incident.

Promises: D52, N89. Takes: a migration whose `merge` accepts every write, as both guides show, and a rollback. The control swaps on the new version.
Cause: crates/kernel/src/crank/old_writes.rs, `overwrite`, keeps new fields under their key.
