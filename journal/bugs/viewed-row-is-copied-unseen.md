# After a rollback, old code copies a frozen card that another actor's view has returned, and the copy is thawed

**Open.** An independent check found it. [Its reproduction](../../checks/known-bugs/tests/apps/viewed-row-is-copied-unseen.py) is expected to fail.

After a rollback, old code copies a frozen card that another actor's view has returned, and the copy is thawed. The call gets 200.

Takes: an optional field in a row, and a rollback. The copy is unchanged, and there is no incident.
Promise: N87. docs/guide/upgrades.md: old code "may return the row, but an old caller cannot copy it either".
Cause: only the `Writer` notes the rows that a handler reads and annotates its result (crank/old_writes/asks.rs). A view's result has no notes.
Controls: the same copy on the new version; a method returns the row instead of a view.
