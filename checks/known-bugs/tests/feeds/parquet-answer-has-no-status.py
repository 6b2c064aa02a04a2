"""In `crank history parquet`, the row that `answered` a forwarded request has no `status`, `result`, `failure`, actor or method. So
`select status, count(*) from deliveries where answered is not null` finds 0 failed and 0 returned of 5 and 5 that clients were told.

Promises: D96 and N199. docs/operations/auditing.md: "its `status` with `result` or `failure` if it answered".
Takes: no fault. A public method that ends in `.forward()` to an actor of another vat, as in the SDK's guide.
Cause: crates/kernel/src/crank.rs, `deliver`: a `Reply(Waiter::Client)` goes to `finish_request` and sets no `trace.outcome`.
Traces make up for that (audit/src/trace/mod.rs, `into_trace`), but audit/src/tables/mod.rs, `Files::add`, does not.
Control: the same calls, awaited and not forwarded."""

import sys, os

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from _acct import *
import duckdb


def story(op):
    c = Live("answers", app(), nodes=3, kernels=2, extra=FEW_THREADS)
    told = {}
    for i in range(10):
        r = run(c, "desk", [O(op, to="ada", sub=[O("fail" if i % 2 else "say", s="x")])])
        told[r[1]["request"]] = {200: "returned", 422: "failed"}[r[0]]
    assert c.crank("history", "export", f"{c.dir}/history")[0] == 0
    c.stop()
    subprocess.run(
        [BIN, "history", "parquet", f"{c.dir}/history", f"{c.dir}/tables"],
        check=True,
        capture_output=True,
    )
    shown = dict(
        duckdb.sql(
            f"select answered, status from '{c.dir}/tables/deliveries/*.parquet' where answered is not null"
        ).fetchall()
    )
    print(op, [shown.get(it) for it in told])
    return sum(shown.get(it) != told[it] for it in told)


if story("call"):
    end(2, "the control's table is wrong")
wrong = story("forward")
end(
    1, f"for {wrong} of 10 requests, the row that answered has another status than the client got"
) if wrong else end(0, "each answer has its status")
