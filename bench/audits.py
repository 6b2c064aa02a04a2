"""What an auditor waits for: replay and trace, on histories that a real cluster wrote."""

import contextlib
import json
import os
import random
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

from rig import RigError
from trading import MARKET, Workload, load_options

DELIVERIES_A_SETTLEMENT = {"transaction": 1, "five": 5, "nine": 9}
#: Far less than a vat may have waiting, so that the drill is never parked.
FLOOD_STEP = 200_000
TRACES = 12


class Finished:
    """One `crank` command that has run alone: what it reported, and what it cost."""

    def __init__(self, rig, *words):
        began = time.monotonic()
        process = subprocess.Popen([rig.build.crank, *map(str, words), "--json"], stdout=subprocess.PIPE)
        output = process.stdout.read()
        _, status, usage = os.wait4(process.pid, 0)
        self.seconds = time.monotonic() - began
        if status:
            raise RigError(f"crank {words[0]} failed: {output[-300:]}")
        self.report, self.cpu_s, self.mib = json.loads(output), usage.ru_utime + usage.ru_stime, usage.ru_maxrss >> 10


@contextlib.contextmanager
def history(rig, settings, make):
    """An export of what `make` does to a cluster, which is gone by then. --history keeps it for another run."""
    rig.folder.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="bench-", dir=rig.folder) as scratch:
        export = Path(settings["history"] or scratch)
        if not (export / "index.json").exists():
            with rig.cluster(settings) as cluster:
                make(cluster, settings)
                Finished(rig, "history", "export", export, "--url", cluster.urls)
        yield export


def trade(cluster, settings):
    """At a set rate, so that batches are as small as they are in life and not as large as at saturation."""
    seconds = -(-settings["count"] // (DELIVERIES_A_SETTLEMENT[settings["protocol"]] * settings["rate"]))
    report, _ = cluster.tidewater(*load_options(settings | {"seconds": seconds}))
    if not report["ok"]:
        raise RigError(f"the trading failed: {report['findings']}")


def flood(cluster, settings):
    node, firm, drill = cluster.nodes[0], cluster.name_on(0, "firm", "hot"), cluster.name_on(1, "drill", "d")
    node.get(f"/v1/actors/firm/{firm}/open", {"cash": 0})
    for sent in range(0, settings["count"], FLOOD_STEP):
        count = min(FLOOD_STEP, settings["count"] - sent)
        node.get(f"/v1/actors/drill/{drill}/flood", {"firm": firm, "count": count})
        while node.get(f"/v1/actors/firm/{firm}/balance")["result"]["notices"] < sent + count:
            time.sleep(0.02)


def replayed(rig, export, *options):
    run = Finished(rig, "replay", export, "--from-start", *options)
    deliveries = sum(kernel["deliveries"] for kernel in run.report["kernels"])
    return {
        "deliveries": deliveries,
        "seconds": round(run.seconds, 2),
        "per_s": round(deliveries / run.seconds),
        "per_cpu_s": round(deliveries / run.cpu_s),
        "mib": run.mib,
    }


def replay(rig, settings):
    """The whole proof on every core, then on a half and a quarter of them, and one kernel on one core."""
    cores = len(os.sched_getaffinity(0))
    with history(rig, settings, trade) as export:
        runs = {jobs: replayed(rig, export, "--jobs", jobs) for jobs in sorted({cores, -(-cores // 2), -(-cores // 4)})}
        alone = replayed(rig, export, "--jobs", 1, "--kernel", 1)
    return runs[cores] | {
        "ok": True,
        "per_s_by_cores": {jobs: run["per_s"] for jobs, run in runs.items()},
        "one_kernel_per_s": alone["per_s"],
        "met": runs[cores]["per_s"] >= 250_000 * cores,
    }


def replay_vat(rig, settings):
    with history(rig, settings, flood) as export:
        run = replayed(rig, export)
    return run | {"ok": True, "met": run["seconds"] < 15}


def trace(rig, settings):
    """Settlements from all over the latter half of the history, each by a process that starts cold."""
    chance, runs, few = random.Random(settings["seed"]), [], []
    with history(rig, settings, trade) as export:
        ends = Finished(rig, "replay", export, "--quick").report["kernels"]
        while len(runs) < TRACES:
            end = chance.choice(ends)
            after = chance.randrange(end["batch"] // 2, end["batch"])
            page = Finished(rig, "deliveries", export, "--kernel", end["kernel"], "--after", after).report
            settles = (one for one in page["deliveries"] if one["request"] and one["handler"]["method"] == "settle")
            if settle := next(settles, None):
                runs.append(Finished(rig, "trace", export, settle["request"]))
                few.append(Finished(rig, "trace", export, settle["request"], "--jobs", 4).seconds)
    seconds = [run.seconds for run in runs]
    return {
        "ok": all(run.report["outcome"] and not run.report["pending"] for run in runs),
        "deliveries": sum(end["deliveries"] for end in ends),
        "median_s": round(statistics.median(seconds), 2),
        "worst_s": round(max(seconds), 2),
        "with_four_jobs_s": [round(statistics.median(few), 2), round(max(few), 2)],
        "mib": max(run.mib for run in runs),
        "met": max(seconds) < 2,
    }


# Every replica writes the same history, so one will do.
TRADED = MARKET | {"replicas": 1, "skew": "clearing", "settle_only": True, "warmup": 0, "history": None}
TRADED |= {"contracts": 2_000_000, "rate": 100_000, "count": 100_000_000}
REPLAY_FIGURES = "deliveries seconds per_s per_cpu_s per_s_by_cores one_kernel_per_s mib met".split()

WORKLOADS = {
    "replay": Workload("prove 100,000,000 deliveries, on more and fewer cores", replay, TRADED, REPLAY_FIGURES),
    "replay-vat": Workload(
        "prove one vat's 20,000,000 deliveries from its first batch",
        replay_vat,
        {"nodes": 2, "kernels": 2, "replicas": 1, "count": 20_000_000, "history": None},
        REPLAY_FIGURES,
    ),
    "trace": Workload(
        "trace settlements among 100,000,000 deliveries", trace, TRADED, "deliveries median_s worst_s with_four_jobs_s mib met".split()
    ),
}
