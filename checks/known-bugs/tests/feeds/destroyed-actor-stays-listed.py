"""`crank actors` and a snapshot's `actors` table list an account that was destroyed, and one that never existed, for good.

Promises: N127 and N176. For the second, also D3: its request was answered `failed`.
Takes: no fault. The account has made one transfer before it is destroyed. The other was only named as payer in a transfer that was refused at its deadline.
Cause: the kernel keeps its own row `escrow_status` (`outlives_its_actor` in crates/kernel/src/parts/rows.rs). `list_actors` in
inspect/actor_list.rs and `actor_ids` in inspect.rs list every name that has any row.
Control: an account that is emptied with `apply` and destroyed is not listed."""

import sys, os

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from _acct import *
import duckdb

c = Live("listed", app(), nodes=3, kernels=2, extra=FEW_THREADS)
for id in "ada", "control", "destroyed":
    assert run(c, id, [O("deposit", n=5), O("add", n=1)])[0] == 200


def listed(name):
    assert closed(c, name)[1] is not None
    table = [
        id
        for (id,) in duckdb.sql(
            f"select actor_id from '{c.dir}/{name}/actors/*.parquet' order by 1"
        ).fetchall()
    ]
    ids = c.req("GET", "/v1/actors/acct")[1]["ids"]
    print(f"{name}: the list has {ids}, and the table {table}")
    return {*ids, *table}


assert run(c, "control", [O("apply", n=-5), O("destroy")])[0] == 200
if listed("control") != {"ada", "destroyed"}:
    end(2, "the control's list is wrong")
assert (
    run(c, "ada", [O("transfer", ids=["destroyed", "ada"], n=5)])[0] == 200
    and run(c, "destroyed", [O("destroy")])[0] == 200
)
assert (
    run(c, "ada", [O("transfer", ids=["misspelled", "ada"], n=5, ms=200)])[1]["outcome"] == "failed"
)
c.stop(sig=signal.SIGTERM)
c.start()
assert c.ready()
extra = sorted(listed("after") - {"ada"})
end(1, f"these are listed, and hold nothing: {extra}") if extra else end(
    0, "only the living are listed"
)
