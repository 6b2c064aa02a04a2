#!/usr/bin/env python3
"""K14. After a restore, a request from after the cut is sent again under its text key. The outside server gets its payment under a second key, and no incident is listed.
Promise: D144, and "the server must deduplicate by the key" in docs/guide/outside.md. Takes: a restore, and a client that repeats its key. The control uses a UUIDv7.
Cause: crates/kernel/src/messages/lineage.rs, `Lineage::of_request`, gives a text key a lineage from its batch."""

from _clusters import *

got, allow = payments(), ["--allow-outbound", "http://127.0.0.1:18999"]
keys = {"control": uuid7(), "text": "invoice-17"}
pay = lambda c, name: c.call(
    f"puppet/{name}/perform",
    [{"Fetch": ["POST", f"http://127.0.0.1:18999/{name}", 30000]}],
    headers={"Idempotency-Key": keys[name]},
)[0]
old = Nodes("old", extra=allow).up(PROBE)
old.do("history", "export", place("export"))
assert [pay(old, name) for name in keys] == [200, 200] and len(got) == 2
old.stop()
new = Nodes("new", base=18200, extra=[*allow, "--restore", place("export")]).up()


def keys_seen(name):
    status = pay(new, name)
    assert status
    seen = {key for path, key in got if path == "/" + name}
    print(f"{name}: the repeat got {status}; the server has seen {seen}")
    return len(seen)


if keys_seen("control") != 1:
    end(2, "even a UUIDv7 was paid twice")
end(0, "the payment has one key") if keys_seen("text") == 1 else end(
    1, f"one request was paid under two keys, and {new.incidents()} incidents are listed"
)
