"""Forced recoveries and restores: how many answers change, how long they take, and what is missing."""

import json
import os
import re
import shutil
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from meter import RigError
from rig import Cluster, Job, Node, Rig, sleep_until, wait_for
from trading import MARKET, Workload, load_options

Figures = dict[str, Any]

#: On five nodes, every fifth kernel has its replicas on the first three, and so loses most of them with the first and the third.
NODES = 5
SERVING_MAX_S = 60
MISSING_MAX_S = 2
#: Between a batch's time and its release.
RELEASE_S = 0.25
LIMIT_MS = 3_600_000


@dataclass
class Ran:
    """One run of `crank recover`."""

    report: Figures
    wall_s: float
    cpu_s: float
    peak_mib: int
    passes: int


def recover(rig: Rig, *flags: str) -> Ran:
    command = [str(rig.build.crank), "recover", "--json", f"--timeout-ms={LIMIT_MS}", *flags]
    with tempfile.TemporaryFile() as out, tempfile.TemporaryFile() as said:
        began = time.monotonic()
        process = subprocess.Popen(command, stdout=out, stderr=said)
        _, status, usage = os.wait4(process.pid, 0)
        wall_s, process.returncode = time.monotonic() - began, status
        out.seek(0)
        said.seek(0)
        report, words = out.read(), said.read().decode()
    if status:
        raise RigError(f"crank recover: {words[-500:]} {report[:500]!r}")
    passes = max(map(int, re.findall(r"pass (\d+)", words)), default=0)
    cpu_s = usage.ru_utime + usage.ru_stime
    return Ran(json.loads(report), wall_s, cpu_s, usage.ru_maxrss >> 10, passes)


def books(node: Node, prefix: str, firms: int) -> Counter[str]:
    """What all firms own together, and their open holds."""
    total: Counter[str] = Counter()
    for start in range(0, firms, 1000):
        numbers = range(start, min(start + 1000, firms))
        reads = [{"type": "firm", "id": f"{prefix}-f{it}", "view": "balance"} for it in numbers]

        def read(reads: list[Figures] = reads) -> list[Figures]:
            answers = node.batch(reads)
            return answers if all(it["status"] in (200, 422) for it in answers) else []

        # The generator leaves a few firms unopened.
        for balance in (it["result"] for it in wait_for("the books", read) if "result" in it):
            total.update(balance["holdings"], cash=balance["cash"], holds=balance["open_holds"])
    return +total


def open_market(cluster: Cluster, settings: Figures, *more: str) -> tuple[Job, str]:
    job = cluster.begin(*load_options(settings | {"warmup": 0}), "--on-cue", *more)
    return job, job.when_it_says("load: ready, with prefix", patience_s=3600)[1].strip()


def after_a_loss(
    rig: Rig, settings: Figures, fall_behind: Callable[..., None], *more: str
) -> Figures:
    """Trades, has `fall_behind` choose what the second node keeps, wipes the first and the third, and recovers."""
    with rig.cluster(settings | {"nodes": NODES}) as cluster:
        job, prefix = open_market(cluster, settings, *more)
        first, survivor, third, asked, _ = cluster.nodes
        opening = books(asked, prefix, settings["firms"])
        fall_behind(cluster, survivor, job)
        job.process.kill()
        for node in cluster.nodes:
            if not node.has_ended():
                node.kill()
        first.wipe()
        third.wipe()
        if (copy := survivor.data_dir.with_suffix(".old")).exists():
            survivor.wipe()
            copy.rename(survivor.data_dir)
        for node in cluster.nodes:
            node.start()

        def is_shut() -> bool:
            kernels = (asked.ask("/v1/cluster")[1] or {}).get("kernels", [])[:1]
            reasons = [it.get("reason") or "" for kernel in kernels for it in kernel["replicas"]]
            return any(reason.startswith("shut") for reason in reasons)

        wait_for("the first kernel to be shut", is_shut, period_s=0.2, patience_s=3600)
        url = f"--url={asked.url}"
        sealing = recover(rig, url)
        began = time.time()
        accepting = recover(rig, url, "--accept", sealing.report["hash"])
        time.sleep(0.2)
        report = accepting.report
        return {
            "ok": books(asked, prefix, settings["firms"]) == opening,
            "redone": report["redone"],
            "changed": len(report["changed"]),
            "lost": len(report["lost"]),
            "healthy_moved_back": sum(
                it["cut"] < it["batch"] for it in report["kernels"] if it["kernel"] % NODES
            ),
            "passes": sealing.passes,
            "report_s": round(sealing.wall_s, 1),
            "accept_s": round(accepting.wall_s, 1),
            "serving_s": round(sealing.wall_s + accepting.wall_s, 1),
            "report_cpu_s": round(sealing.cpu_s, 1),
            "accept_cpu_s": round(accepting.cpu_s, 1),
            "nodes_cpu_s": round(
                sum(it.cpu_s_between(began, time.time()) for it in cluster.meters), 1
            ),
            "command_mib": sealing.peak_mib,
        }


def nothing_lost(rig: Rig, settings: Figures) -> Figures:
    def keep_all(cluster: Cluster, survivor: Node, job: Job) -> None:
        job.cue()
        sleep_until(job.start_of_measuring() + settings["seconds"] - 2)
        # Whatever is committed from now on is on the survivor.
        cluster.nodes[0].kill()
        time.sleep(1)

    figures = after_a_loss(rig, settings, keep_all)
    return figures | {"met": figures["changed"] == figures["healthy_moved_back"] == 0}


def cut_back(rig: Rig, settings: Figures) -> Figures:
    """No request begins on a kernel that is lost, but firms there trade. So all kernels go back to the start, and all is redone."""

    def keep_none(cluster: Cluster, survivor: Node, job: Job) -> None:
        survivor.stop()
        shutil.copytree(survivor.data_dir, survivor.data_dir.with_suffix(".old"))
        survivor.start()
        wait_for("the survivor", survivor.is_ready, period_s=0.2, patience_s=3600)
        cluster.wait_until_leaders_stay()
        job.cue()
        if not job.report()["ok"]:
            raise RigError("the generator has found a wrong answer")

    healthy = ",".join(str(it) for it in range(settings["kernels"]) if it % NODES)
    figures = after_a_loss(rig, settings, keep_none, "--contracts-on", healthy)
    return figures | {"met": figures["changed"] == 0 and figures["serving_s"] <= SERVING_MAX_S}


def tail_lost(rig: Rig, settings: Figures) -> Figures:
    def keep_all_but_a_second(cluster: Cluster, survivor: Node, job: Job) -> None:
        job.cue()
        sleep_until(job.start_of_measuring() + settings["seconds"] - 2)
        survivor.kill()
        time.sleep(1)

    return after_a_loss(rig, settings, keep_all_but_a_second)


def lags_s(node: Node) -> dict[int, float]:
    with urllib.request.urlopen(f"{node.url}/metrics", timeout=15) as page:
        found = re.findall(
            r'^crank_archive_lag_seconds\{kernel="(\d+)"\} (\S+)', page.read().decode(), re.M
        )
    return {int(kernel): float(lag) for kernel, lag in found}


def store_only(rig: Rig, settings: Figures) -> Figures:
    """All nodes die at once under load. Every kernel is busy, so its last batch in the store says how much is missing."""
    rig.folder.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="bench-", dir=rig.folder) as folder:
        store = f"{folder}/store"
        archiving = Rig(rig.build, rig.generator, rig.folder, [*rig.dev_flags, "--archive", store])
        with archiving.cluster(settings) as cluster:
            job, _ = open_market(cluster, settings)
            job.cue()
            asked = sleep_until(job.start_of_measuring() + settings["seconds"] - 2)
            lags = {kernel: lag for node in cluster.nodes for kernel, lag in lags_s(node).items()}
            for node in cluster.nodes:
                node.pause()
            died = time.time()
        report = recover(rig, "--from", store, "--to", f"{folder}/export").report
    ends = {it["kernel"]: it["time_ms"] / 1000 for it in report["kernels"]}
    missing_s = died - min(ends.values())
    is_true = all(end >= asked - lags.get(kernel, 0) - RELEASE_S for kernel, end in ends.items())
    return {
        "ok": True,
        "missing_s": round(missing_s, 2),
        "lag_s": max(lags.values()),
        "lag_is_true": is_true,
        "changed": len(report["changed"]),
        "met": missing_s <= MISSING_MAX_S and is_true,
    }


def table(rig: Rig, settings: Figures) -> Figures:
    """Each row is printed as it is known."""
    thin, longer = settings | {"funding": "thin"}, settings | {"seconds": 10 * settings["seconds"]}
    rows: list[tuple[str, Callable[[Rig, Figures], Figures], Figures]] = [
        ("nothing_lost", nothing_lost, settings),
        ("cut_back", cut_back, settings),
        ("cut_back_thin", cut_back, thin),
        ("tail_lost", tail_lost, settings),
        ("tail_lost_thin", tail_lost, thin),
        ("store_only", store_only, settings),
        ("cut_back_tenfold", cut_back, longer),
    ]
    figures: Figures = {}
    for name, run, own in rows:
        figures[name] = run(rig, own)
        print(name, json.dumps(figures[name]), flush=True)
    short, long, thin = (figures[it] for it in ("cut_back", "cut_back_tenfold", "cut_back_thin"))
    long["met"] = long["changed"] == 0 and long["serving_s"] <= 10 * short["serving_s"]
    thin["met"] = thin["changed"] == 0
    is_ok, is_met = (all(row.get(it, True) for row in figures.values()) for it in ("ok", "met"))
    return figures | {"ok": is_ok, "met": is_met}


SETTINGS = MARKET | {
    "kernels": 30,
    "skew": "clearing",
    "rate": 100_000,
    "seconds": 60,
    "settle_only": True,
}
KEY_FIGURES = "redone changed passes report_s accept_s serving_s met".split()

WORKLOADS = {
    "recover": Workload(
        "all rows about recoveries, and the redo of ten times as long", table, SETTINGS, ["met"]
    ),
    "recover-nothing-lost": Workload(
        "most disks are lost, but the survivor has all", nothing_lost, SETTINGS, KEY_FIGURES
    ),
    "recover-cut-back": Workload(
        "the whole run is redone, and no request is lost", cut_back, SETTINGS, KEY_FIGURES
    ),
    "recover-tail-lost": Workload(
        "the survivor lacks the last second", tail_lost, SETTINGS, KEY_FIGURES
    ),
    "recover-store-only": Workload(
        "what the shared store lacks when all nodes die",
        store_only,
        SETTINGS,
        ["missing_s", "lag_s", "met"],
    ),
}
