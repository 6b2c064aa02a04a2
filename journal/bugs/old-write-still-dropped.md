# After a rollback, old code's confirmed write is still dropped in silence, if the migration only adds a field

**Open.** An independent check found it. [Its reproduction](../../checks/known-bugs/tests/apps/old-write-still-dropped.py) is expected to fail.

After a rollback, old code's confirmed write is still dropped in silence, if the migration only adds a field.

Version 2 keeps `enabled` and adds `trial`. Its `merge` says that a write which leaves `enabled` false ends the trial. `disable` gets 200, and the trial stays.

Promises: D52, N89, B2. Takes: a migration of an actor's fields, and a rollback. The controls also rename `enabled`, with and without a flattened field.
Cause: `ambiguous_from` in crates/kernel/src/crank/old_writes/ambiguous.rs does not ask the `merge` of a migration that only adds fields.
