# After a rollback, a timer that only the newer version understands runs on the older one, which ignores its `null` or fails on it

**Open.** An independent check found it. [Its reproduction](../../checks/known-bugs/tests/apps/rollback-drops-null-from-message.py) is expected to fail.

After a rollback, a timer that only the newer version understands runs on the older one, which ignores its `null` or fails on it.

Version 2 lets a change say `limit: null`, which lifts the limit, and `{ ada: null }`, which removes a share. Timers with these are confirmed, and the
app is rolled back. The first does nothing, with no incident. The second becomes a dead letter, in Rust too. On 96095e44 only the case `widened` goes wrong.

Promises: N82, D52, and docs/guide/upgrades.md ("Messages and timers that only the newer version understands still run on it").
Takes: an argument that has come to accept null, and a rollback. The control has no rollback.
Cause: `takes_value` in crates/kernel/src/apps/schema/literal.rs also tries the value without any of its null members, but the message is delivered with them.
And `stands_in` takes `limit?: number` for a type that reads null, though its code gets `undefined`.
