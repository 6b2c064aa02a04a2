#!/usr/bin/env python3
"""A call is made with the key `"order-17"`, in its double quotes, as the guide allows. The very same text as the key of a /v1/batch line, of `crank call --key` or of
the Python client's `call` runs it a second time. A look-up of that text says that no such call was ever admitted.
Promise: N10 (a key in double quotes is the same key as without them), D6, D16 (a line gets the answer that it would have got alone), D136.
Takes: plain use: a key that is stored with its quotes, as a JSON tool or the IETF's form of the header writes it, and is then sent by a second route.
Cause: crates/server/src/http/key.rs. Only `key_in` takes the quotes off. stream.rs `parse` and lookup.rs `look_up` use `key_of`, and both the Python and the TypeScript client add
a second pair of quotes so that the first stays. docs/guide/http.md says of all keys: "1 to 255 bytes, optionally in double quotes"."""

from _clients import *

c = Live("quoted-key", counter(), nodes=1)
client = crankworks.Client(c.url())
WAYS = {
    "the header": lambda id, key: c.call(f"counter/{id}/add", 1, headers={"Idempotency-Key": key}),
    "a batch": lambda id, key: c.req(
        "POST", "/v1/batch", {"type": "counter", "id": id, "method": "add", "args": 1, "key": key}
    ),
    "crank call": lambda id, key: c.crank("call", f"counter/{id}", "add", "1", "--key", key),
    "Python": lambda id, key: client.call("counter", id, "add", 1, key=key),
}
ids = itertools.count()


def troubles(key):
    found = []
    for name, way in WAYS.items():
        id = str(next(ids))
        c.must(f"counter/{id}/add", 1, headers={"Idempotency-Key": key})
        try:
            if name == "the header" and client.look_up("counter", id, key) is None:
                found.append("a look-up finds no call")
            way(id, key)
        except (ValueError, crankworks.Error):
            pass
        if c.read(f"counter/{id}/n") != 1:
            found.append(f"{name} runs it again")
    return found


if troubles("order-17"):
    end(2, "a bare key does not work")
found = troubles('"order-17"')
end(
    1, "after a call with a key in quotes, with that same key " + ", ".join(found)
) if found else end(0, "a key means the same on every route")
