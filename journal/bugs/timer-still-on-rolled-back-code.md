# After a rollback, a timer that sets itself again still runs the faulty code for ever, if its argument has a random id, a set or a map with integer keys

**Fixed.** An independent check found it.

After a rollback, a timer that sets itself again still runs the faulty code for ever, if its argument has a random id, a set or a map with integer keys.

Version 2 charges 999, and adds an `Option` to the timer's argument, which is never set. The active version can take each of these timers unchanged.

Promises: N82, N91, and the changelog ("moves to the active version whenever that can take this very message").
Takes: a repeating timer, and a rollback. The control's argument has only a small number.
Cause: `literal` in crates/kernel/src/apps/schema/literal.rs gives up at an integer above 2^63 and at a key that is no text. Its schema also never meets
`uniqueItems`, `patternProperties`, `x-keys` or a `format`, so an `f32` or an address has the same effect.

## Fix

`takes_value` walks the value along both schemas, and judges it only where they differ. It needs rules 3.

## Test

`replaced_code::a_timer_runs_on_the_active_version_if_that_can_take_this_timer`, whose timer has all of these types, and `a_value_is_judged_only_where_the_schemas_differ`.
