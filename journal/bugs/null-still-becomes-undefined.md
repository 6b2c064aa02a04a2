# After a rollback, old TypeScript code still turns a stored `null` into `undefined`, if it has the field as `limit?: number`

**Open.** An independent check found it. [Its reproduction](../../checks/known-bugs/tests/apps/null-still-becomes-undefined.py) is expected to fail.

After a rollback, old TypeScript code still turns a stored `null` into `undefined`, if it has the field as `limit?: number`.

Version 2 widens that to `limit?: number | null`, where null means "no limit", and is deployed with no migration. A client lifts the limit.
After a rollback, one write to another field and a roll forward, the usual limit is back. Every call got 200.

Promises: D52, D55, D121. Takes: such a deploy, and a rollback or an old task. The control has no write while it is rolled back.
Cause: crates/kernel/src/apps/schema.rs takes the two types for the same, since only a `title` tells their nulls apart.
