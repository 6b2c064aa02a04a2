#!/usr/bin/env python3
"""A call from before `crank upgrade` cannot be found by its key in any way. The manual's remedy for K76 does not exist.

docs/operations/upgrading-crank.md: "To find an earlier call, use `crank trace SOURCE --actor TYPE/ID --key KEY`". docs/limits.md: "Use `crank trace --key` on an export".
That command ends with "the history before the upgrade cannot be searched", and `crank-format-5 trace` has no --key. The control traces a key from after the upgrade.

Promise: D142. Takes: an upgrade. Cause: crates/audit/src/trace/key.rs, `request_with_key`, reads only batches after the seam.
"""

from _clusters import *

open_firm = lambda c, name: c.call(
    f"firm/{name}/open", {"cash": 5, "holdings": {}}, headers={"Idempotency-Key": "key-" + name}
)[1]["request"]
old = Nodes("old", OLD).up(OLD_APP)
requests = {"before": open_firm(old, "before")}
old.stop(sig=signal.SIGTERM)
new = old.upgraded("new", "--app", APP).up()
requests["after"] = open_firm(new, "after")
new.do("history", "export", place("export"))


def trace(name):
    return run(NEW, "trace", place("export"), "--actor", f"firm/{name}", "--key", "key-" + name)[1]


if requests["after"] not in trace("after"):
    end(2, "a key from after the upgrade is not found either")
said = trace("before")
end(0, "the earlier call was found by its key") if requests["before"] in said else end(
    1, f"the manual's way to find an earlier call says: {said}"
)
