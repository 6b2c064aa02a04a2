# After a rollback, old TypeScript code still turns a stored `null` into `undefined`, if it has the field as `limit?: number`

**Fixed.** An independent check found it.

After a rollback, old TypeScript code still turns a stored `null` into `undefined`, if it has the field as `limit?: number`.

Version 2 widens that to `limit?: number | null`, where null means "no limit", and is deployed with no migration. A client lifts the limit.
After a rollback, one write to another field and a roll forward, the usual limit is back. Every call got 200.

Promises: D52, D55, D121. Takes: such a deploy, and a rollback or an old task. The control has no write while it is rolled back.
Cause: crates/kernel/src/apps/schema.rs takes the two types for the same, since only a `title` tells their nulls apart.

## Fix

The two types differ, so that deploy needs a migration. It needs rules 3.

## Test

`apps::schema::notes::tests::a_null_counts_only_where_code_can_tell_it_from_nothing`.
