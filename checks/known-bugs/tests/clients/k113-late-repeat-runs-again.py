#!/usr/bin/env python3
"""K113. A call under a text key is repeated after the key window, and runs again, though a look-up of that key still gives its first answer. A UUIDv7 is refused.
Promise: D6 and "at most once for each key", which docs/limits.md bounds by the window under "What no fix can reach".
Takes: a repeat after the window, which is 5 s here and a day by default.
Cause: crates/kernel/src/crank/admit/door.rs, `look_up_key`, knows only the kernel's own keys, and no node asks the index (crates/index/src/key_search.rs)."""

from _clients import *

c = Live(
    "k113", counter(), nodes=3, extra=["--key-window-ms", "5000", "--request-timeout-ms", "1000"]
)
add = lambda id, key: c.call(f"counter/{id}/add", 1, headers={"Idempotency-Key": key})
dated = crankworks.Call("", "", "").key
for _ in range(2):
    assert add("text", "order-17")[0] == add("dated", dated)[0] == 200
if (c.read("counter/text/n"), c.read("counter/dated/n")) != (1, 1):
    end(2, "a timely repeat ran again")
for _ in range(100):
    c.call("counter/clock/add", 1)
    time.sleep(0.15)
found, refusal, repeat = (
    c.req("GET", "/v1/keys/counter/text/order-17"),
    add("dated", dated),
    add("text", "order-17"),
)
print("the look-up:", brief(found))
print("the UUIDv7:", refusal[0], refusal[1].get("code"))
print("the text key:", brief(repeat))
assert found[0] == 200 and c.read("counter/dated/n") == 1 and repeat[0] in (200, 400, 409)
end(0, "the late repeat had no effect") if c.read("counter/text/n") == 1 else end(
    1, "a key that a look-up still finds has run a second time"
)
