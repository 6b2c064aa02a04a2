# After a rollback, old code's confirmed write is still dropped in silence, if the migration only adds a field

**Fixed.** An independent check found it.

After a rollback, old code's confirmed write is still dropped in silence, if the migration only adds a field.

Version 2 keeps `enabled` and adds `trial`. Its `merge` says that a write which leaves `enabled` false ends the trial. `disable` gets 200, and the trial stays.

Promises: D52, N89, B2. Takes: a migration of an actor's fields, and a rollback. The controls also rename `enabled`, with and without a flattened field.
Cause: `ambiguous_from` in crates/kernel/src/crank/old_writes/ambiguous.rs does not ask the `merge` of a migration that only adds fields.

## Fix

A `merge` is always asked. Only a migration that has none, and only adds fields, is exempt. It needs rules 3.

## Test

`old_writes::such_an_assignment_is_not_dropped_if_the_migration_only_adds_a_field`, which also requires the old behaviour under rules 2.
