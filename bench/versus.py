"""Workloads on Restate: alone, and in turn with ours on the same cores and disk."""

import statistics
import sys

import sweep
from floor import RELAY_HOPS, SINGLE_HOPS, with_floor
from peer import on_restate
from workloads import WORKLOADS as OURS
from workloads import Workload, load, relay

# Each side saturates with the number in flight that suits it.
RESTATE_IN_FLIGHT = 512


def contest(name, run, hops, compared, restate_changes):
    """`restate-NAME` and `versus-NAME`, with the settings of our own workload but for reads."""
    restate_changes = restate_changes | {"ids": "plain"}
    ours = OURS.get(name) or OURS[f"saturate-{name}"]
    settings = ours.settings | ({"settle_only": True} if "settle_only" in ours.settings else {})

    def in_turn(rig, settings):
        runs = {"ours": [], "restate": []}
        for _ in range(settings["runs"]):
            for side, figures in (
                ("ours", run(rig, settings)),
                ("restate", on_restate(run)(rig, settings | restate_changes)),
            ):
                print(side, *(f"{figure}={figures[figure]}" for figure in compared), file=sys.stderr)
                runs[side].append(figures)
        ok = all(figures["ok"] for side in runs.values() for figures in side)
        return {"ok": ok} | compare(runs, compared) | {"restate_settings": restate_changes, "runs": runs}

    alone, both = on_restate(run), in_turn
    if hops:
        alone, both = with_floor(alone, hops), with_floor(both, hops)
    shown = [f"{kind}_{figure}" for figure in compared for kind in ("ours", "restate", "ratio")]
    return {
        f"restate-{name}": Workload("Restate alone", alone, settings | restate_changes, ours.key_figures),
        f"versus-{name}": Workload("ours and Restate in turn", both, settings | {"runs": 3}, [*shown, *hops]),
    }


def compare(runs, compared):
    """Each side's median of each figure, and ours over Restate's."""
    summary = {}
    for figure in compared:
        ours, restate = (statistics.median(run[figure] for run in side) for side in runs.values())
        ratio = round(ours / restate, 3) if restate else None
        summary |= {f"ours_{figure}": ours, f"restate_{figure}": restate, f"ratio_{figure}": ratio}
    return summary


WORKLOADS = {}
for skew in ("uniform", "zipf"):
    WORKLOADS |= contest(skew, load, {}, ["settled_per_s", "cpu_us_per_settlement"], {"in_flight": RESTATE_IN_FLIGHT})
WORKLOADS |= contest("single", load, SINGLE_HOPS, ["p50_ms", "p99_ms"], {})
WORKLOADS |= contest("relay", relay, RELAY_HOPS, ["plain_p50_ms", "forwarded_p50_ms"], {})

_sweep = sweep.WORKLOADS["sweep-uniform"]
WORKLOADS["restate-sweep"] = _sweep._replace(
    about="Restate's waits against load, uniform",
    run=on_restate(_sweep.run),
    settings=_sweep.settings | {"ids": "plain", "in_flight": RESTATE_IN_FLIGHT},
)
