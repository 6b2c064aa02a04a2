"""What TLS and tokens cost: the same load on an open cluster and a secure one, in turn."""

import statistics
import sys

from trading import MARKET, Workload
from workloads import load

COMPARED = ["settled_per_s", "cpu_us_per_settlement", "p99_ms"]
COST_MAX_PERCENT = 10


def in_turn(rig, settings):
    runs = {"open": [], "secure": []}
    for run in range(settings["runs"]):
        # Each goes first as often as the other, in case the machine warms up or tires.
        for side in sorted(runs, reverse=run % 2):
            figures = load(rig, settings | {"secure": side == "secure"})
            print(side, *(f"{name}={figures[name]}" for name in COMPARED), file=sys.stderr)
            runs[side].append({name: figures[name] for name in ["ok", "attempts_refused", *COMPARED]})
    medians = {
        f"{side}_{name}": statistics.median(run[name] for run in runs[side]) for name in COMPARED for side in runs
    }
    cost = round(100 * (1 - medians["secure_settled_per_s"] / medians["open_settled_per_s"]), 1)
    ok = all(run["ok"] for side in runs.values() for run in side)
    return {"ok": ok, "cost_percent": cost, "met": cost < COST_MAX_PERCENT} | medians | {"runs": runs}


WORKLOADS = {
    "secure": Workload(
        "saturation with TLS and tokens, against none",
        in_turn,
        MARKET | {"skew": "clearing", "runs": 4},
        [*(f"{side}_{name}" for name in COMPARED[:2] for side in ("open", "secure")), "cost_percent", "met"],
    )
}
