# An `authorize_feed` that gives `undefined` for a stranger lets that stranger read the feed

**Fixed.** An independent check of the clients found it. `return this.readers.get(name)` let every stranger in, and so would a Rust `None`.

- **The cause.** Only `false` itself refused, since a guard with no result gives `null` too.
- **The fix.** `Readership` lets a client in on `true`, or on `null` from a view whose declared result is nothing else. `/v1/events` also passed in silence over an actor whose guard broke, and now ends with that error.
- **The test.** `a_guard_that_can_return_something_must_return_true` and `a_kernels_stream_does_not_pass_over_an_actor_whose_guard_breaks`.
- **The cost.** A guard that gives `null` costs a read of the apps, which all who wait share. That may come from another kernel, so while a deploy that changes the guard's result is under way, either declaration may count.
