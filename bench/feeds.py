"""Feeds and look-ups by key: how soon followers hear under load, and how long questions about the past then take."""

import contextlib
import http.client
import itertools
import json
import os
import re
import statistics
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from meter import RigError
from rig import Cluster, Node, Rig, sleep_until, wait_for
from trading import PEAK, Workload, load_options, verdict

PROBE_PAUSE_S = 0.02
# The busiest firm of the market and two hundred others are followed too, so that the nodes have that work.
FOLLOWED_FIRMS = [0, *range(100, 300)]
LOOK_UPS = 200


class Probe:
    """Two firms of our own, with a contract on each kernel. It trades under known keys, and follows one firm's feed."""

    def __init__(self, cluster: Cluster, kernels: int) -> None:
        self.node = cluster.nodes[0]
        self.contracts = [cluster.name_on(kernel, "contract", "probe") for kernel in range(kernels)]
        self.trades: list[tuple[str, dict[str, Any], float]] = []
        self.heard: list[tuple[str, float]] = []
        for firm in "buyer", "seller":
            self.node.get(f"/v1/actors/firm/{firm}/open", {"cash": 10**9, "holdings": {"P": 10**9}})
        for contract in self.contracts:
            self.node.get(
                f"/v1/actors/contract/{contract}/open",
                {"buyer": "buyer", "seller": "seller", "symbol": "P"},
            )

    def listen(self, node: Node) -> None:
        rest = b""
        for chunk in chunks(node, "buyer"):
            *frames, rest = (rest + chunk).split(b"\n\n")
            events = (json.loads(frame.partition(b"\ndata: ")[2] or "{}") for frame in frames)
            self.heard += [
                (event["request"], time.time()) for event in events if "request" in event
            ]

    def trade(self, until: float) -> None:
        for number, contract in enumerate(itertools.cycle(self.contracts)):
            if time.time() > until:
                return
            call = (
                f"/v1/actors/contract/{contract}/settle",
                {"qty": 1, "price": 1},
                {"Idempotency-Key": str(number)},
            )
            while (answer := self.node.ask(*call))[0] != 200:
                time.sleep(PROBE_PAUSE_S)
            self.trades.append((f"contract/{contract}/{number}", answer[1], time.time()))
            time.sleep(PROBE_PAUSE_S)


def chunks(node: Node, firm: str, query: str = "") -> Iterator[bytes]:
    with contextlib.closing(
        http.client.HTTPConnection(node.url.removeprefix("http://"))
    ) as connection:
        connection.request("GET", f"/v1/feeds/firm/{firm}{query}")
        response = connection.getresponse()
        with contextlib.suppress(OSError, http.client.HTTPException):
            yield from iter(lambda: response.read1(1 << 20), b"")


def events_in(node: Node, firm: str, query: str) -> int:
    return sum(chunk.count(b"{") for chunk in chunks(node, firm, query)) // 2


def timed(work: Callable[..., Any], *arguments: Any) -> tuple[Any, float]:
    start = time.monotonic()
    return work(*arguments), round(1000 * (time.monotonic() - start), 1)


def index_cpu_s(node: Node) -> float:
    """Of the threads that write the index."""
    stats = (path.read_text() for path in Path(f"/proc/{node.pid}/task").glob("*/stat"))
    own = (stat.rpartition(")")[2].split() for stat in stats if re.search(r"\((index|fjall)", stat))
    return sum(int(fields[11]) + int(fields[12]) for fields in own) / os.sysconf("SC_CLK_TCK")


def market_prefix(crank: Path, node: Node) -> str:
    deliveries = subprocess.check_output(
        [crank, "deliveries", node.url, "--kernel=0", "--limit=5"], text=True
    )
    if not (found := re.search(r"firm/(\w{8})-", deliveries)):
        raise RigError("the history does not begin with the market's firms")
    return found[1]


def feeds(rig: Rig, settings: dict[str, Any]) -> dict[str, Any]:
    with rig.cluster(settings) as cluster:
        job, nodes, crank = cluster.begin(*load_options(settings)), cluster.nodes, rig.build.crank
        start = job.start_of_measuring()
        firms = [
            f"{prefix}-f{number}"
            for prefix in [market_prefix(crank, nodes[0])]
            for number in FOLLOWED_FIRMS
        ]
        probe = Probe(cluster, settings["kernels"])
        threading.Thread(target=probe.listen, args=[nodes[-1]], daemon=True).start()
        for node, firm in zip(itertools.cycle(nodes), firms, strict=False):
            threading.Thread(target=events_in, args=[node, firm, "?after=now"], daemon=True).start()
        sleep_until(max(start, time.time() + 2))
        probe.trade(until=start + settings["seconds"])
        report = job.report()
        wait_for("the last events", lambda: len(probe.heard) >= len(probe.trades))

        heard_at, trades = dict(probe.heard), report["settled"] + report["rejected"]
        delays = [1000 * (heard_at[answer["request"]] - at) for _, answer, at in probe.trades]
        oldest = probe.trades[:LOOK_UPS]
        hits, misses = (
            [timed(nodes[0].ask, f"/v1/keys/{key}{end}") for key, _, _ in oldest]
            for end in ("", "x")
        )
        small, large = (
            timed(events_in, nodes[0], firm, "?follow=false") for firm in (firms[-1], firms[0])
        )
        actor, _, key = oldest[0][0].rpartition("/")
        _, trace_ms = timed(
            subprocess.check_output, [crank, "trace", nodes[0].url, "--actor", actor, "--key", key]
        )
        sizes = subprocess.check_output(
            ["du", "-skc", *(node.data_dir / "index" for node in nodes)]
        )
        is_right = (
            len(probe.heard) == len(probe.trades)
            and [found for found, _ in hits] == [(200, answer) for _, answer, _ in oldest]
            and all(status == 404 for (status, _), _ in misses)
        )
        return {
            **verdict(report, {"ok": is_right}),
            "settled_per_s": report["settled_per_s"],
            "p99_ms": report["p99_ms"],
            "trades": trades,
            "heard_p50_ms": round(statistics.median(delays)),
            "heard_p99_ms": round(statistics.quantiles(delays, n=100, method="inclusive")[-1]),
            "look_up_p50_ms": round(statistics.median(ms for _, ms in hits + misses), 1),
            "look_up_max_ms": max(ms for _, ms in hits + misses),
            "trace_ms": trace_ms,
            "small_feed": {"events": small[0], "ms": small[1]},
            "large_feed": {"events": large[0], "ms": large[1]},
            "index_bytes_per_trade": round(1024 * int(sizes.split()[-2]) / trades),
            "index_us_per_trade": round(1e6 * sum(map(index_cpu_s, nodes)) / trades, 2),
        }


WORKLOADS = {
    "feeds": Workload(
        "followers at the peak, and then look-ups by key",
        feeds,
        PEAK | {"contracts": 200_000, "seconds": 20},
        "settled_per_s heard_p99_ms look_up_max_ms index_bytes_per_trade index_us_per_trade".split(),
    ),
}
