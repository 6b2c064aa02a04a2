"""Waits against load: Poisson traffic at rising rates."""

from trading import MARKET, PEAK, Workload
from workloads import load, load_on

SHARES = (0.05, 0.2, 0.4, 0.6, 0.8, 0.95)
RUNGS = 6
P99_MAX_MS = 50
POINT = (
    "offered_per_s settled_per_s p50_ms p99_ms p999_ms worst_second_p99_ms cpu_us_per_settlement refused unknown"
).split()


def sweep(rig, settings):
    """Saturation and then shares of it, each with a new market on one cluster. A given rate takes the place of saturation."""
    with rig.cluster(settings) as cluster:
        top = settings["rate"]
        if not top:
            saturated = load_on(cluster, settings)
            if not saturated["ok"]:
                return saturated
            top = saturated["offered_per_s"]
        paced = (settings | {"rate": round(share * top), "in_flight": None} for share in SHARES)
        return curve([load_on(cluster, point) for point in paced]) | {"top_per_s": top}


def ladder(rig, settings):
    """Equal steps towards a rate, each on a fresh cluster, until the usual wait is longer than the slowest may be."""
    runs, held = [], 0
    for rate in (settings["rate"] * rung // RUNGS for rung in range(1, RUNGS + 1)):
        runs.append(figures := load(rig, settings | {"rate": rate}))
        if figures["worst_second_p99_ms"] <= P99_MAX_MS and figures["refused"] + figures["unknown"] == 0:
            held = rate
        if figures["p50_ms"] > P99_MAX_MS:
            break
    return curve(runs) | {"held_per_s": held}


def curve(runs):
    """Each figure as a list, with a place for each run."""
    return {name: [run[name] for run in runs] for name in POINT} | {
        "ok": all(run["ok"] for run in runs),
        "findings": [finding for run in runs for finding in run["findings"]],
    }


CURVE_FIGURES = "settled_per_s p50_ms p99_ms worst_second_p99_ms cpu_us_per_settlement".split()
WORKLOADS = {
    f"sweep-{skew}": Workload(
        "the waits from a twentieth of saturation to nearly all of it",
        sweep,
        MARKET | {"skew": skew, "warmup": 1, "seconds": 10, "settle_only": True},
        ["top_per_s", *CURVE_FIGURES],
    )
    for skew in ("uniform", "zipf", "clearing")
}
WORKLOADS["peak-ladder"] = Workload(
    "the highest sixth of the peak that keeps p99 within 50 ms in every second",
    ladder,
    PEAK | {"seconds": 60},
    ["held_per_s", *CURVE_FIGURES],
)
