"""An actor's `authorize_feed` refuses a client its feed with 403. The same client reads the same events, with their data, at /v1/events.

Promises: N121 and docs/guide/feeds.md (`authorize_feed` "is read in the client's name at each connection, and can `forbid` it"; a kernel's events stream
"in the same way"), and docs/operations/security.md ("For finer rules, have the actor check its caller").
Takes: plain use. An actor that has `authorize_feed` and uses `ctx.emit`, and a token whose scope is wider than the guard, such as `account/*/*`. That is
the only case in which the guard does anything. Tidewater is spared because it uses only `emit_to`.
Cause: crates/server/src/http/events/mod.rs: `open` and `Listener::wants` check only `pass.hears`. Only feeds/mod.rs calls `authorize`."""

from _secure import *

c = Secure("events-guard", guarded(), nodes=1, kernels=2)
ada, eve = (c.token(name, "account/*/*") for name in ("ada", "eve"))
assert c.must("account/ada/deposit", 987654321, token=ada) == 987654321
kernel = c.req("GET", "/v1/route/account/ada", token=eve)[1]["kernel"]


def shows(path, token):
    status, text = c.req("GET", path, token=token)
    print(f"{'ada' if token == ada else 'eve'}: {path}: {status} {str(text)[:260]!r}")
    assert status in (200, 400, 403)
    return "987654321" in str(text)


feed = "/v1/feeds/account/ada?follow=false"
if not shows(feed, ada) or shows(feed, eve):
    end(2, "the control failed")
leaks = [
    shows(f"/v1/events?kernel={kernel}&follow=false{only}", eve)
    for only in ("&type=account&id=ada", "")
]
end(1, "a client that `authorize_feed` refuses has read that actor's events at /v1/events") if any(
    leaks
) else end(0, "the guard holds on both routes")
