"""Counts the packets that leaders and followers send and receive, from the counters of their TCP sockets."""

import os
import re
import statistics
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

from rig import Node, Rig
from trading import Workload, load_options

from small import wire
from small.case import SETTINGS, fit
from small.figures import Record, usual_p99_ms
from small.machines import Machines, machines

#: Tidewater's peak, for each of its 64 kernels.
RATE_A_KERNEL = 150_000 // 64


class Socket(NamedTuple):
    """One end of a connection."""

    local: str
    remote: str


def segments(listing: str) -> Iterator[tuple[Socket, Counter[str]]]:
    """What each socket has carried, from the output of `ss -HOtin state established`. An `ack` has no data."""
    for line in listing.splitlines():
        found = Counter(
            {name: int(count) for name, count in re.findall(r"(\w*segs_\w+):(\d+)", line)}
        )
        data_in, data_out = found["data_segs_in"], found["data_segs_out"]
        acks = found["segs_in"] + found["segs_out"] - data_in - data_out
        yield Socket(*line.split()[2:4]), Counter({"in": data_in, "out": data_out, "acks": acks})


class Census:
    """Every node's counts at one moment."""

    def __init__(self, nodes: list[Node]) -> None:
        began = time.time()
        listing = subprocess.check_output(["ss", "-HOtin", "state", "established"], text=True)
        self.moment = (began + time.time()) / 2
        self._sockets = dict(segments(listing))
        self._doors = {node.url.rpartition(":")[2]: node.id for node in nodes}
        self._peer_ports = {node.id: node.peer.rpartition(":")[2] for node in nodes}

    def since(self, earlier: "Census", groups: dict[int, int]) -> dict[int, Counter[str]]:
        """Packets by node and by whom they were exchanged with: its `group`, `others` or `clients`."""
        counts: dict[int, Counter[str]] = {node: Counter() for node in groups}
        for socket, now in self._sockets.items():
            port = socket.local.rpartition(":")[2]
            if ends := wire.ends_of(socket.remote.rpartition(":")[0]):
                dialler, dialled = ends
                node = dialled if port == self._peer_ports[dialled] else dialler
                kind = "group" if groups[dialler] == groups[dialled] else "others"
            elif port in self._doors:
                node, kind = self._doors[port], "clients"
            else:
                continue
            for name, count in (now - earlier._sockets.get(socket, Counter())).items():
                counts[node][f"{kind}_{name}"] += count
        return counts


def count(rig: Rig, settings: Record) -> Record:
    settings = fit(settings)
    wire.prepare()
    with machines(rig, settings) as small:
        return measure(small, settings)


def measure(small: Machines, settings: Record) -> Record:
    cluster, copies = small.cluster, settings["generators"]
    rate = settings["rate"] or RATE_A_KERNEL * settings["kernels"]
    options = [*load_options(settings | {"rate": rate}), "--timeout-ms", settings["timeout_ms"]]
    # By default each link gets the share of a client's packets that it has among 64.
    options += ["--packets", settings["client_packets"] or 10_000 * settings["kernels"] // 64]
    # The generators share their cores with the wire, which must not fall behind.
    os.nice(5)
    jobs = [cluster.begin(*options, "--copies", copies, "--copy", it) for it in range(copies)]
    start = max(job.start_of_measuring() for job in jobs)
    time.sleep(max(0, start - time.time()))
    before = Census(cluster.nodes)
    time.sleep(max(0, start + settings["seconds"] - 1 - time.time()))
    after, kernels = Census(cluster.nodes), cluster.kernels()
    reports = [job.report() for job in jobs]

    groups = {it["node"]: kernel["id"] for kernel in kernels for it in kernel["replicas"]}
    counts, leaders = after.since(before, groups), {kernel["leader"] for kernel in kernels}
    figures: Record = {
        "ok": all(report["ok"] for report in reports),
        "rate": rate,
        "given_up": sum(report["refused"] + report["unknown"] for report in reports),
        "p50_ms": round(statistics.mean(report["p50_ms"] for report in reports), 1),
        "p99_ms": round(statistics.mean(map(usual_p99_ms, reports)), 1),
    }
    for role in ("leader", "follower"):
        nodes = [it for it in cluster.nodes if (it.id in leaders) == (role == "leader")]
        node_s = len(nodes) * (after.moment - before.moment)
        total = sum((counts[node.id] for node in nodes), Counter[str]())
        cpu_s = sum(node.meter.cpu_s_between(before.moment, after.moment) for node in nodes)
        figures |= {
            f"{role}_cores": round(cpu_s / node_s, 3),
            f"{role}_packets": round(total.total() / node_s),
            role: {kind: round(packets / node_s) for kind, packets in sorted(total.items())},
        }
    return figures


WORKLOADS = {
    "small-packets": Workload(
        "on small machines: the packets a second of a leader and of a follower, by kind",
        count,
        SETTINGS
        | {"kernels": 16, "replicas": 5, "millicores": 0, "seconds": 10}
        | {"generators": 6, "client_packets": None},
        "rate p50_ms p99_ms given_up leader_cores leader_packets leader "
        "follower_cores follower_packets follower".split(),
    )
}
