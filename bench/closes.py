"""Closing the day under load, and how long the first reads of that snapshot and traces then take."""

import statistics
import subprocess
import time
from typing import Any

from feeds import Probe, market_prefix, timed
from rig import Rig, sleep_until
from trading import PEAK, Span, Workload, load_options, verdict

CLOSES = 3
TRACES = 12


def spread(times_ms: list[float]) -> list[int]:
    return [round(statistics.median(times_ms)), round(max(times_ms))]


def closes(rig: Rig, settings: dict[str, Any]) -> dict[str, Any]:
    with rig.cluster(settings) as cluster:
        job, node, crank = cluster.begin(*load_options(settings)), cluster.nodes[0], rig.build.crank
        start = job.start_of_measuring()
        prefix, probe = market_prefix(crank, node), Probe(cluster, settings["kernels"])
        sleep_until(max(start, time.time()))
        taken = []
        for number in range(1, CLOSES + 1):
            probe.trade(until=start + number * settings["seconds"] / (CLOSES + 1))
            taken.append(timed(node.get, "/v1/snapshots", {"close": True}))
        report = job.report()

        def read(number: int) -> tuple[Any, float]:
            path = f"/v1/actors/firm/{prefix}-f{number}/balance"
            return timed(node.get, f"{path}?snapshot={taken[-1][0]['id']}")

        large, small = [read(number) for number in range(5)], [read(200 + it) for it in range(5)]
        some = probe.trades[:: -(-len(probe.trades) // TRACES)]
        requests = [answer["request"] for _, answer, _ in some]
        served = [timed(node.get, f"/v1/history/traces/{it}") for it in requests]
        run = [timed(subprocess.check_output, [crank, "trace", node.url, it]) for it in requests]
        has_no_holds = all(it["result"]["open_holds"] == 0 for it, _ in large + small)
        are_whole = all(it["outcome"] and not it["pending"] for it, _ in served)
        return {
            **verdict(report, {"ok": has_no_holds and are_whole}),
            "settled_per_s": report["settled_per_s"],
            "longest_wait_ms": Span(report).longest_wait_ms,
            "close_ms": [ms for _, ms in taken],
            "large_firm_kernels": len(large[0][0].get("batches", [0])),
            "large_firm_ms": spread([ms for _, ms in large]),
            "small_firm_ms": spread([ms for _, ms in small]),
            "http_trace_ms": spread([ms for _, ms in served]),
            "command_trace_ms": spread([ms for _, ms in run]),
        }


WORKLOADS = {
    "closes": Workload(
        "closes under load, and then first reads and traces: the median and the worst",
        closes,
        PEAK | {"rate": 75_000, "seconds": 120},
        "close_ms large_firm_ms small_firm_ms http_trace_ms command_trace_ms".split(),
    ),
}
