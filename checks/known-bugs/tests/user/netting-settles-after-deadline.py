"""In the manual's example of settlement instructions, one firm without cash stops a whole batch. A fully funded instruction between two
other firms neither settles nor expires, and cannot be cancelled. It then settles long after its deadline, once that firm's entries have run out.

Promise: N232; examples/instructions/src/lib.rs, "One that has not settled by its deadline ends as `expired`"; batch.rs, "The first cycle
to end after this is its last". Takes: plain use, with 500 entries of a firm that is short.
Cause: `Batch::net` in examples/instructions/src/batch.rs takes the same first `TRADES_MAX` entries in every cycle, and looks at a
deadline only after it has tried that entry."""

from _instructions import *

c = Live("netting", module(), nodes=3, kernels=4)
for firm, assets in (
    ("ada", {"cash": 1000}),
    ("bob", {"ACME": 10}),
    ("poor", {}),
    ("cy", {"ACME": 1000}),
):
    c.must(f"firm/{firm}/open", assets)


def funded(id):
    began = time.time()
    agree(c, id, "ada", "bob", 8, "day")
    until(lambda: status(c, id) in ("settled", "expired"), 100)
    return status(c, id), round(time.time() - began)


began = time.time()
each(lambda n: agree(c, f"p{n}", "poor", "cy", 75, "day"), range(499))
seen = funded("control")
print("control, behind 499 unfunded entries, with a deadline of 8 s:", seen)
if seen[0] != "settled" or time.time() - began > 30:
    end(2, "the control failed")
agree(c, "p499", "poor", "cy", 75, "day")
ended, seconds = funded("late")
print("behind 500:", (ended, seconds))
end(0, f"it was {ended} in time") if seconds < 25 else end(
    1, f"a funded instruction with a deadline of 8 s was {ended} after {seconds} s"
)
