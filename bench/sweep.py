"""Waits against load: saturation, and then Poisson traffic at rising shares of it."""

from workloads import MARKET, Workload, load

SHARES = (0.05, 0.2, 0.4, 0.6, 0.7, 0.8, 0.9, 1.0)
POINT = "offered_per_s settled_per_s p50_ms p99_ms p999_ms worst_second_p99_ms refused unknown".split()


def sweep(rig, settings):
    """Each point has a fresh cluster. A given rate takes the place of saturation."""
    top = settings["rate"]
    if not top:
        saturated = load(rig, settings)
        if not saturated["ok"]:
            return saturated
        top = saturated["offered_per_s"]
    points = []
    for share in SHARES:
        figures = load(rig, settings | {"rate": round(share * top), "in_flight": None})
        if not figures["ok"]:
            return figures | {"points": points}
        points.append({name: figures[name] for name in POINT})
    p99s = "/".join(str(point["p99_ms"]) for point in points)
    return {"ok": True, "top_per_s": top, "p99_ms": p99s, "points": points}


WORKLOADS = {
    f"sweep-{skew}": Workload(
        "the waits from a twentieth of saturation to all of it",
        sweep,
        MARKET | {"skew": skew, "seconds": 10, "settle_only": True},
        ["top_per_s", "p99_ms"],
    )
    for skew in ("uniform", "zipf", "clearing")
}
