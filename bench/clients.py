"""Settlements sent as users send them: by plain HTTP, and by the clients of four languages."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from meter import RigError
from rig import Cluster, Rig, running
from trading import CLUSTER, Workload

Record = dict[str, Any]

DRIVERS = Path(__file__).resolve().parent / "drivers"
SETTINGS = CLUSTER | {"firms": 1_000, "contracts": 10_000, "seconds": 5}
PLENTY = 1 << 50
BATCH = 1_000


def ask_all(cluster: Cluster, lines: Sequence[Record]) -> list[Any]:
    """The results of calls or reads that must all succeed."""
    results: list[Any] = []
    for start in range(0, len(lines), BATCH):
        waiting = list(lines[start : start + BATCH])
        while waiting:
            answers = {it["index"]: it for it in cluster.nodes[0].batch(waiting)}
            if bad := [
                it for it in answers.values() if it["status"] not in (200, 202, 429, 503, 504)
            ]:
                raise RigError(str(bad[0]))
            done = {index: it["result"] for index, it in answers.items() if it["status"] == 200}
            results += done.values()
            waiting = [line for index, line in enumerate(waiting) if index not in done]
    return results


def open_market(cluster: Cluster, firms: int, contracts: int) -> None:
    def opening(actor_type: str, name: str, args: Record) -> Record:
        return {"type": actor_type, "id": name, "method": "open", "args": args, "key": "open"}

    funds = {"cash": PLENTY, "holdings": {"S": PLENTY}}
    ask_all(cluster, [opening("firm", f"f{n}", funds) for n in range(firms)])
    sides = [(n % firms, (n + 1 + n // firms) % firms) for n in range(contracts)]
    terms = [{"buyer": f"f{a}", "seller": f"f{b}", "symbol": "S"} for a, b in sides]
    ask_all(cluster, [opening("contract", f"c{n}", it) for n, it in enumerate(terms)])


def settled_in(cluster: Cluster, contracts: int) -> int:
    reads = [{"type": "contract", "id": f"c{n}", "view": "summary"} for n in range(contracts)]
    return sum(summary["settled_count"] for summary in ask_all(cluster, reads))


def drive(
    cluster: Cluster, command: Sequence[str | Path], orders: Record, processes: int
) -> Record:
    """Runs a driver, which fails unless every trade settles. The books must then show just those."""
    before, began = settled_in(cluster, orders["contracts"]), time.time()
    reports = []
    started = [
        cluster.cleanup.enter_context(
            running([*command, json.dumps(orders | {"urls": cluster.urls})], stdout=subprocess.PIPE)
        )
        for _ in range(processes)
    ]
    for process in started:
        output, _ = process.communicate()
        if process.returncode != 0:
            raise RigError("a driver failed, and says why above")
        reports.append(json.loads(output))
    node_cpu_s = sum(meter.cpu_s_between(began, time.time()) for meter in cluster.meters)
    settled = sum(report["settled"] for report in reports)
    if (found := settled_in(cluster, orders["contracts"]) - before) != settled:
        raise RigError(f"{settled} trades were answered, but the contracts count {found}")
    waits_ms = sorted(wait for report in reports for wait in report["waits_ms"])
    return {
        "settled_per_s": round(sum(report["settled"] / report["seconds"] for report in reports)),
        "client_us": round(1e6 * sum(report["cpu_s"] for report in reports) / settled, 1),
        "nodes_us": round(1e6 * node_cpu_s / settled, 1),
        "p50_ms": round(waits_ms[len(waits_ms) // 2], 2),
        "p99_ms": round(waits_ms[len(waits_ms) * 99 // 100], 2),
    }


def measure(
    rig: Rig,
    settings: Record,
    command: Sequence[str | Path],
    ways: dict[str, Record],
    processes: int = 1,
) -> Record:
    with rig.cluster(settings) as cluster:
        open_market(cluster, settings["firms"], settings["contracts"])
        common = {name: settings[name] for name in ("contracts", "seconds")}
        figures = {
            name: drive(cluster, command, common | way, processes) for name, way in ways.items()
        }
    return {"ok": True} | figures


def ways_of_a_client(in_flight: int) -> dict[str, Record]:
    return {
        "single": {"way": "calls", "in_flight": 1},
        "calls": {"way": "calls", "in_flight": in_flight},
        "batches": {"way": "batches", "in_flight": 10 * BATCH},
    }


def plain_http(rig: Rig, settings: Record) -> Record:
    processes = max(1, len(os.sched_getaffinity(0)) // 4)
    in_flight = settings["in_flight"] // processes
    ways = {way: {"way": way, "in_flight": in_flight} for way in ("requests", "lines")}
    return measure(rig, settings, [sys.executable, "-B", DRIVERS / "plain.py"], ways, processes)


def python(rig: Rig, settings: Record) -> Record:
    source = rig.build.checkout / "clients/python/src"
    command = (sys.executable, "-B", DRIVERS / "client.py", str(source))
    return measure(rig, settings, command, ways_of_a_client(settings["in_flight"]))


def typescript(rig: Rig, settings: Record) -> Record:
    with tempfile.TemporaryDirectory() as folder:
        client = shutil.copytree(
            rig.build.checkout / "clients/typescript",
            Path(folder, "client"),
            ignore=shutil.ignore_patterns("node_modules"),
        )
        for step in "ci --prefer-offline --no-audit --ignore-scripts", "run prepack":
            subprocess.run(["npm", *step.split()], cwd=client, stdout=sys.stderr, check=True)
        command = ("node", DRIVERS / "client.mjs", client / "dist/index.js")
        return measure(rig, settings, command, ways_of_a_client(settings["in_flight"]))


def go(rig: Rig, settings: Record) -> Record:
    with tempfile.TemporaryDirectory() as folder:
        module = shutil.copytree(rig.build.checkout / "clients/go", Path(folder, "client"))
        main = shutil.copy(DRIVERS / "client.go", module / "internal")
        subprocess.run(["go", "build", "-o", "driver", main], cwd=module, check=True)
        return measure(rig, settings, [module / "driver"], ways_of_a_client(settings["in_flight"]))


def java(rig: Rig, settings: Record) -> Record:
    with tempfile.TemporaryDirectory() as folder:
        sources = (rig.build.checkout / "clients/java/src").rglob("*.java")
        path = f"{os.environ.get('CLASSPATH', '')}:{folder}"
        files = [str(it) for it in (DRIVERS / "Settler.java", *sources)]
        subprocess.run(["javac", "-cp", path, "-d", folder, *files], check=True)
        command = ("java", "-cp", path, "Settler")
        return measure(rig, settings, command, ways_of_a_client(settings["in_flight"]))


WAYS = ["single", "calls", "batches"]
WORKLOADS = {
    "plain-http": Workload(
        "one HTTP request for each trade, against lines of /v1/batch",
        plain_http,
        SETTINGS | {"in_flight": 768},
        ["requests", "lines"],
    ),
    "go-client": Workload(
        "one Go process: single calls, many at once, and batches",
        go,
        SETTINGS | {"in_flight": 1_000},
        WAYS,
    ),
    "java-client": Workload(
        "one Java process: single calls, many at once, and batches",
        java,
        SETTINGS | {"in_flight": 1_000},
        WAYS,
    ),
    "python-client": Workload(
        "one Python process: single calls, many threads, and batches",
        python,
        SETTINGS | {"in_flight": 32},
        WAYS,
    ),
    "typescript-client": Workload(
        "one Node.js process: single calls, many at once, and batches",
        typescript,
        SETTINGS | {"in_flight": 1_000},
        WAYS,
    ),
}
