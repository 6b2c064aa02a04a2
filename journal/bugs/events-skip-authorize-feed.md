# `/v1/events` skips `authorize_feed`

**Open.** An independent check of the guards found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/guards/events-skip-authorize-feed.py) is expected to fail.

An actor's `authorize_feed` refuses a client its feed with 403. The same client reads the same events, with their data, at /v1/events.

Promises: N121 and docs/guide/feeds.md (`authorize_feed` "is read in the client's name at each connection, and can `forbid` it"; a kernel's events stream
"in the same way"), and docs/operations/security.md ("For finer rules, have the actor check its caller").
Takes: plain use. An actor that has `authorize_feed` and uses `ctx.emit`, and a token whose scope is wider than the guard, such as `account/*/*`. That is
the only case in which the guard does anything. Tidewater is spared because it uses only `emit_to`.
Cause: crates/server/src/http/events/mod.rs: `open` and `Listener::wants` check only `pass.hears`. Only feeds/mod.rs calls `authorize`.
