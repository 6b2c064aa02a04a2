#!/usr/bin/env python3
"""A view returns `Some(infinity)`, `Some(-infinity)` or `Some(NaN)`. The client gets 200 with `"result": null` and no `result_cbor`, exactly as for `None`.
Promise: N14 (a result that JSON cannot hold comes in `result_cbor`), D121 (a value that an actor returns comes back equal, or is refused).
Takes: plain use, such as a ratio whose divisor is zero.
Cause: crates/json/src/from_cbor.rs, `value`, writes floats with `serde_json`, which gives `null` for these and no error. Calls' results and events' data go the same way.
The same loss in the body of `ctx.fetch` was mended as a bug, in values-change-at-the-edge."""

from _clients import *

c = Live("infinite-result", counter(), nodes=1)
client = crankworks.Client(c.url())
if (
    client.read("counter", "a", "ratio", [1, 4]).result != 0.25
    or not client.read("counter", "a", "pairs").result_cbor
):
    end(2, "a plain float, or `result_cbor`, does not work")
lost = []
for name, of in ("infinity", [1, 0]), ("-infinity", [-1, 0]), ("NaN", [0, 0]):
    try:
        answer = client.read("counter", "a", "ratio", of)
    except crankworks.Error as error:
        assert error.outcome == "failed", error
        continue
    print(f"Some({name}): result {answer.result}, result_cbor {answer.result_cbor}")
    if answer.result is None and answer.result_cbor is None:
        lost.append(name)
end(1, f"{', '.join(lost)} came back as a plain null") if lost else end(
    0, "no value was passed off as null"
)
