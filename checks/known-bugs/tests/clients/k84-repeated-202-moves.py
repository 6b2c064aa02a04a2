#!/usr/bin/env python3
"""K84. A call that still runs is repeated under its key after a restart. Its 202 has the same `request` as at first, but another `batch` and `hash`.
Promise: D6 (a key has one answer, with request, batch and hash, on every node and after any restart).
Takes: a clean restart of the nodes.
Cause: crates/node/src/replica/leader/intake.rs answers with the batch of the repeat unless the first one's hash is still in memory (crates/node/src/node.rs)."""

from _clients import *

c = Live("k84", counter(), nodes=3)


def submit():
    for _ in range(3):
        c.must("counter/a/add", 1)
    status, receipt = c.call(
        "counter/a/nap",
        {"ms": 3_600_000, "fail": False},
        headers={"Idempotency-Key": "k", "Prefer": "respond-async"},
    )
    assert status == 202, receipt
    print(receipt)
    return receipt


first = submit()
if submit() != first:
    end(2, "the receipt changed with no restart")
c.stop(sig=signal.SIGTERM)
c.start()
assert c.ready()
later = submit()
end(0, "the receipt stayed") if later == first else end(
    1, f"the receipt named batch {first['batch']}, and after a restart names batch {later['batch']}"
)
