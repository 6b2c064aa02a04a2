# After a rollback, a timer that only the newer version understands runs on the older one, which ignores its `null` or fails on it

**Fixed.** An independent check found it.

After a rollback, a timer that only the newer version understands runs on the older one, which ignores its `null` or fails on it.

Version 2 lets a change say `limit: null`, which lifts the limit, and `{ ada: null }`, which removes a share. Timers with these are confirmed, and the
app is rolled back. The first does nothing, with no incident. The second becomes a dead letter, in Rust too. On 96095e44 only the case `widened` goes wrong.

Promises: N82, D52, and docs/guide/upgrades.md ("Messages and timers that only the newer version understands still run on it").
Takes: an argument that has come to accept null, and a rollback. The control has no rollback.
Cause: `takes_value` in crates/kernel/src/apps/schema/literal.rs also tries the value without any of its null members, but the message is delivered with them.
And `stands_in` takes `limit?: number` for a type that reads null, though its code gets `undefined`.

## Fix

A message is judged with its nulls. One is passed over only if the reader lacks that member, and the writer cannot tell null from nothing. A reader that turns null into `undefined` does not stand in for one that can tell. It needs rules 3.

## Test

`replaced_code::a_timer_stays_on_its_version_if_the_active_one_would_miss_its_null`.
