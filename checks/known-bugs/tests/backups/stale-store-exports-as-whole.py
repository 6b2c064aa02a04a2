#!/usr/bin/env python3
"""An export from the shared store exits with 0 and `"short": []`, though one kernel's uploads stopped long ago.

The bucket answers 503 SlowDown to writes under one kernel's prefix, while both kernels confirm calls for 35 s. The store then shows
that the cluster lived on, but the export and its replay pass, and the restored cluster lacks all that this kernel confirmed meanwhile.

Promises: D117 (an export from the store says so if it is short), N167.
Cause: `shortfalls` in crates/audit/src/shortfall.rs measures only batches that the cut leaves out. Nothing in the store says
how recently a kernel's tail was current, so a kernel that cannot upload looks like an idle one.
Control: the same cluster beside it with no fault, whose restore has every firm.
"""

import json
import time

from _bucket import Bucket
from _nodes import APP, NEW, Nodes, end, passes, place, run


def restore(name: str, firms: list[str]) -> tuple[int, list[str]]:
    """The export's status, and the firms that the restored cluster lacks."""
    export = place(f"{name}-export")
    code, said = run(NEW, "history", "export", export, "--from", f"s3://b/{name}", "--json")
    passes(NEW, "replay", export)
    new = Nodes(f"{name}-restored", base=18300, kernels=2, extra=["--restore", export]).up()
    lacking = [it for it in firms if not new.has_firm(it)]
    new.stop()
    print(
        f"{name}: export exits with {code}, short: {said if code else json.loads(said)['short']}; {len(lacking)} of {len(firms)} lost"
    )
    return code, lacking


bucket, firms = Bucket(), []
both = [
    Nodes(name, base=base, kernels=2, extra=["--archive", f"s3://b/{name}"]).up(APP)
    for name, base in (("control", 18100), ("throttled", 18200))
]
time.sleep(8)
bucket.fault = lambda method, path: (
    503 if method == "PUT" and "/throttled/kernels/1/" in path else None
)
for second in range(35):
    for kernel in 0, 1:
        firms.append(both[0].on("firm", kernel, f"f{second}"))
        for cluster in both:
            cluster.open_firm(firms[-1])
    time.sleep(1)
time.sleep(8)
for cluster in both:
    cluster.stop()
if restore("control", firms) != (0, []):
    end(2, "the control's backup is not whole")
code, lacking = restore("throttled", firms)
if code == 0 and lacking:
    end(
        1,
        f"the export passes as whole, and lacks {len(lacking)} calls that were confirmed 8 to 43 s before the cluster died",
    )
end(0, "the export says that it is short")
