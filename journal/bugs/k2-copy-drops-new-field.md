# Old code's copy of a row lacks its new fields

**Open.** An independent check of apps found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/apps/k2-copy-drops-new-field.py) is expected to fail.

K2: after a rollback, old code copies a frozen card to another key. The copy is thawed. The call gets 200, and there is no incident.

Promise: N87. Takes: an optional field in a row, and a rollback. No `merge` is needed. The control copies on the new version.
Cause: crates/kernel/src/crank/old_writes.rs, `check_old_writes`, looks only at overwrites and removals.
