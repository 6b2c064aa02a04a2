# After a rollback, old code's copy of a frozen card is held back

**Open.** An independent check found it. [Its reproduction](../../checks/known-bugs/tests/apps/returned-row-is-still-copied.py) is expected to fail.

After a rollback, old code's copy of a frozen card is held back. Once the new version is active again, the call ends with 200, and the copy is thawed.

Takes: an optional field in a row, a rollback, and the return to the new version. A plain upgrade does it too, with no incident,
if an old task waits through it and then asks for the row.
Promise: N87. This is what the fix for returned-row-is-copied-unseen leaves.
Cause: `sent_to_actors` in crates/kernel/src/crank/old_writes/asks.rs looks only at what old code returns. Here new code returns
the whole row, and the old task that awaits it drops the field and stores the rest.
Control: the same copy on the new version.
