# In TypeScript, a timer in a first value was set again at every delivery

Reproduction: `ts-first-timer-set-for-ever`

Found by the review of `72f2b53`.

## How it showed

With `ending = ctx.after(..)` as a field, a fee that was due once was charged without end.

## Cause

A new actor was stored only if it changed, or if its first values had used something on a list: the time, chance, the caller, a row or a call. Timers,
messages and events were not on it. So each delivery made the actor anew, the timer's own included.

## Fix

The list is gone, since [every new actor is stored](first-value-forgotten.md). A task that resumes after its actor was destroyed used to make
the first values again at once. It now does so only if it uses a field or a table. Rust's `Default` has no context, and so cannot set a timer.

## Test

`deliveries::a_timer_in_a_first_value_is_set_once`. It was seen to fail without the fix, also with timer numbers that are small.

## Cost

None beyond that of the other fix. A view of such an actor fails until a method has stored it, as before, since a view can set no timer.

## Independent check

The paths on which first values are made were read: a first delivery, a view, and a task that outlives its actor. Nothing was found.
