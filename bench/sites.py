"""Trading across sites, and through the loss of one. The generator has no delay to any node, as in the leaders' site."""

import json
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from meter import RigError
from recoveries import books, open_market
from rig import Cluster, Node, Rig, sleep_until, wait_for
from trading import MARKET, Span, Workload, load_options, verdict
from workloads import KEY_FIGURES, OPENING_LIMIT_S, at_half_of_saturation, load

Figures = dict[str, Any]

QUIET_S = 4
OUTAGE_S = 5
GAP_MS_MAX = 1500
HEALING_S_MAX = 300
SWITCH_MS_MAX = 2000
PROMOTION_S_MAX = 60


def waits(rig: Rig, settings: Figures) -> Figures:
    figures, round_trip_ms = load(rig, settings), settings["site_rtt_ms"]
    marks = {
        "p50_mark_ms": round(1.3 * round_trip_ms + 15, 1),
        "p99_mark_ms": round(3.5 * round_trip_ms + 40, 1),
    }
    met = figures["p50_ms"] <= marks["p50_mark_ms"] and figures["p99_ms"] <= marks["p99_mark_ms"]
    return dict(figures) | marks | {"met": met}


def outages(rig: Rig, settings: Figures) -> Figures:
    """Each fault on a fresh cluster: every site is cut off and loses power, and then each link of the leaders' site is cut."""
    faults = [(fault, site) for fault in ("cut", "power") for site in "abc"] + [
        ("cut", "a b"),
        ("cut", "a c"),
    ]
    runs = {f"{fault} {where}": outage(rig, settings, fault, where) for fault, where in faults}
    gaps = {name: run["longest_gap_ms"] for name, run in runs.items()}
    unready = sum(run["unready"] for run in runs.values())
    return dict(verdict(*runs.values())) | {
        "gaps_ms": gaps,
        "given_up": sum(run["given_up"] for run in runs.values()),
        "unready": unready,
        "met": max(gaps.values()) <= GAP_MS_MAX and unready == 0,
        "runs": runs,
    }


def outage(rig: Rig, settings: Figures, fault: str, where: str) -> Figures:
    with rig.cluster(settings) as cluster:
        victims, cuts = nodes_of(cluster, where), cuts_of(cluster)
        trading = cluster.begin(*load_options(settings))
        failed = sleep_until(trading.start_of_measuring(OPENING_LIMIT_S) + QUIET_S + 0.25)
        if fault == "power":
            power_off(cluster, where)
        else:
            cuts.write_text(where)
        sleep_until(failed + OUTAGE_S - 1)
        unready = sum(
            node.ask("/readyz/traffic")[0] != 200 for node in cluster.nodes if node not in victims
        )
        sleep_until(failed + OUTAGE_S)
        for node in victims if fault == "power" else []:
            node.kill()
            node.start()
        cuts.unlink()
        report = trading.report()
    return dict(verdict(report)) | {
        "longest_gap_ms": report["longest_kernel_gap_ms"],
        "given_up": report["refused"] + report["unknown"],
        "unready": unready,
        "p99_ms_by_second": Span(report).p99s_ms,
    }


def healing(rig: Rig, settings: Figures) -> Figures:
    """The leaders' site loses power, and a second later a node elsewhere restarts. Then comes the one command."""
    with rig.cluster(settings) as cluster:
        trading = cluster.begin(*load_options(settings))
        failed = sleep_until(trading.start_of_measuring(OPENING_LIMIT_S) + QUIET_S)
        power_off(cluster, "a")
        sleep_until(failed + 1)
        restarted, asked = nodes_of(cluster, "b")[:2]
        restarted.kill()
        restarted.start()
        wait_for("the node to start", lambda: restarted.ask("/healthz")[0] == 200)
        ordered = time.time()
        crank(rig, asked, "sites", "lost", "a")
        healed = time.time()
        report = trading.report()
    is_under_load = healed <= report["started_at_ms"] / 1000 + settings["seconds"]
    return dict(verdict(report)) | {
        "healed_s": round(healed - ordered, 1),
        "under_load": is_under_load,
        "ordered_after_ms": round(1000 * (ordered - failed)),
        "longest_gap_ms": report["longest_kernel_gap_ms"],
        "given_up": report["refused"] + report["unknown"],
        "met": is_under_load and healed - ordered <= HEALING_S_MAX,
        "p99_ms_by_second": Span(report).p99s_ms,
    }


def standbys(rig: Rig, settings: Figures) -> Figures:
    """A switch to site b, and then on a fresh cluster the loss of site a and a promotion."""
    switched, promoted = (with_standbys(rig, settings, act) for act in (switch, promote))
    figures = dict(verdict(switched, promoted)) | {
        "quiet_p99_ms": switched["quiet_p99_ms"],
        "switch_pause_ms": switched["longest_kernel_gap_ms"],
        "switch_s": switched["took_s"],
        "promotion_s": promoted["took_s"],
        "lost_ms": promoted["lost_ms"],
        "changed": promoted["changed"],
    }
    # Beyond a bound of 0 confirmed trades may be gone, which the generator finds. The books must balance all the same.
    figures["ok"] = (
        switched["ok"] and promoted["balances"] and (promoted["ok"] or settings["max_lag_ms"] > 0)
    )
    return figures | {
        "met": figures["switch_pause_ms"] < SWITCH_MS_MAX
        and figures["promotion_s"] <= PROMOTION_S_MAX
    }


def with_standbys(
    rig: Rig, settings: Figures, act: Callable[[Rig, Cluster, Node], Figures]
) -> Figures:
    with rig.cluster(settings) as cluster:
        asked = nodes_of(cluster, "b")[0]
        crank(rig, asked, "policy", "--standby", "b", "--max-lag-ms", str(settings["max_lag_ms"]))

        def is_ready() -> bool:
            return all(
                not it["moves"] and not it["needed"] for it in asked.get("/v1/cluster")["sites"]
            )

        wait_for("the standbys", is_ready, period_s=0.5)
        trading, prefix = open_market(cluster, settings)
        opening = books(asked, prefix, settings["firms"])
        trading.cue()
        began = sleep_until(trading.start_of_measuring(OPENING_LIMIT_S) + QUIET_S + 0.25)
        figures = act(rig, cluster, asked) | {"took_s": round(time.time() - began, 1)}
        report = trading.report()
        figures["balances"] = books(asked, prefix, settings["firms"]) == opening
    return dict(report) | figures | {"quiet_p99_ms": Span(report, end=began - 0.5).usual_p99_ms}


def switch(rig: Rig, cluster: Cluster, asked: Node) -> Figures:
    return crank(rig, asked, "sites", "switch", "b")


def promote(rig: Rig, cluster: Cluster, asked: Node) -> Figures:
    cuts_of(cluster).write_text("a")
    failed_ms = 1000 * time.time()
    for node in nodes_of(cluster, "a"):
        node.kill()
    plan = crank(rig, asked, "recover", "--dead", "site:a")
    crank(rig, asked, "recover", "--dead", "site:a", "--accept", plan["hash"])
    kernels = len(asked.get("/v1/cluster")["kernels"])
    # The oldest end of a kernel's surviving log. What it lacks from then on was confirmed only within the bound.
    ends_ms = [kernel["time_ms"] for kernel in plan["kernels"] if kernel["kernel"] < kernels]
    return {"lost_ms": round(failed_ms - min(ends_ms)), "changed": len(plan["changed"])}


def nodes_of(cluster: Cluster, site: str) -> list[Node]:
    return [node for node in cluster.nodes if node.site == site]


def cuts_of(cluster: Cluster) -> Path:
    return Path(cluster.nodes[0].data_dir).with_name("cut")


def power_off(cluster: Cluster, site: str) -> None:
    """Its nodes freeze, so that no connection closes. They are killed later."""
    cuts_of(cluster).write_text(site)
    for node in nodes_of(cluster, site):
        node.pause()


def crank(rig: Rig, node: Node, *words: str) -> Figures:
    command = [rig.build.crank, *words, "--url", node.url, "--json"]
    ended = subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=3 * HEALING_S_MAX)
    if ended.returncode != 0:
        raise RigError(f"`crank {' '.join(words)}` failed: {ended.stdout}")
    return dict(json.loads(ended.stdout))


SITES = MARKET | {
    "nodes": 9,
    "replicas": 5,
    "sites": 3,
    "site_rtt_ms": 30,
    "skew": "clearing",
    "in_flight": 16_384,
}
WORKLOADS = {
    "sites-waits": Workload(
        "the waits over three sites, at half of saturation",
        at_half_of_saturation(waits),
        SITES,
        ["offered_per_s", *KEY_FIGURES[1:4], "p50_mark_ms", "p99_mark_ms", "met"],
    ),
    "sites-outages": Workload(
        "each site is cut off and loses power, and links are cut",
        at_half_of_saturation(outages),
        SITES,
        ["gaps_ms", "given_up", "unready", "met"],
    ),
    "sites-healing": Workload(
        "a site is lost, a node restarts, and `crank sites lost` heals",
        at_half_of_saturation(healing),
        SITES | {"contracts": 2_000_000, "seconds": 120},
        ["healed_s", "under_load", "ordered_after_ms", "longest_gap_ms", "given_up", "met"],
    ),
    "sites-standbys": Workload(
        "two sites: a planned switch, and a promotion",
        standbys,
        SITES
        | {
            "nodes": 6,
            "replicas": 3,
            "sites": 2,
            "max_lag_ms": 0,
            "rate": 20_000,
            "in_flight": None,
        },
        ["quiet_p99_ms", "switch_pause_ms", "switch_s", "promotion_s", "lost_ms", "changed", "met"],
    ),
}
