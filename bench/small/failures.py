"""Machines that fail, slow down or restart, under the usual load."""

import contextlib
import os
import time
from collections.abc import Callable

from rig import Node, wait_for

from small.case import QUIET_S, Case, workload
from small.figures import Record, lead_lost, usual_after_s, within

OUTAGE_S = 5


def leader_lost(case: Case) -> Record:
    """A kernel's leader fails. One that is killed stays down, since a return has a workload of its own."""
    fault = case.settings["fault"]
    with case.market() as (small, trading):
        kernel, nodes = small.last_kernel(), small.cluster.nodes
        trading.begin()
        trading.at(QUIET_S - 0.5)
        leader = small.replicas(kernel)[0]
        faults: dict[str, tuple[Callable[[], None], Callable[[], None]]] = {
            "kill": (leader.kill, lambda: None),
            "pause": (leader.pause, leader.resume),
            "cut": (lambda: small.wire.cut(leader, nodes), lambda: small.wire.mend(leader, nodes)),
        }
        for second, action in zip((QUIET_S, QUIET_S + OUTAGE_S), faults[fault], strict=True):
            trading.at(second)
            action()
        report = trading.report()
    gap_ms = report["longest_kernel_gap_ms"]
    is_met = gap_ms <= (150 if fault == "kill" else 500)
    return case.figures(report) | {"fault_at_s": QUIET_S, "longest_gap_ms": gap_ms, "met": is_met}


def slow_machine(case: Case) -> Record:
    """A leader is left with a tenth of its CPU, or with few writes a second, until the run ends."""
    cores, writes_per_s = case.settings["millicores"] / 1000, case.settings.get("writes_per_s")
    with case.market() as (small, trading):
        kernel = small.last_kernel()
        route = f"/v1/route/firm/{small.cluster.name_on(kernel, 'firm', 'any')}"
        trading.begin()
        trading.at(QUIET_S - 0.5)
        leader, *_, witness = small.replicas(kernel)

        def set_slow(is_slow: bool) -> None:
            if writes_per_s:
                small.limits(leader).limit_writes(
                    leader.data_dir, writes_per_s if is_slow else None
                )
            else:
                small.limits(leader).limit_cpu(cores / 10 if is_slow else cores)

        slowed, samples = trading.at(QUIET_S), []
        set_slow(True)
        while time.time() < slowed + case.settings["seconds"] - QUIET_S:
            if named := witness.get(route)["leader"]:
                samples.append((time.time() - slowed, named == leader.id))
            time.sleep(0.1)
        set_slow(False)
        figures = case.figures(trading.report()) | lead_lost(samples)
    return figures | {
        "fault_at_s": QUIET_S,
        "met": within(figures["lead_lost_s"], 3) and not figures["lead_regained"],
    }


def node_returns(case: Case) -> Record:
    """A follower is killed, so that no election is among the figures, and starts again after some seconds."""
    with case.market() as (small, trading):
        kernel = small.last_kernel()
        trading.begin()
        trading.at(QUIET_S)
        follower = small.replicas(kernel)[-1]
        follower.kill()
        trading.at(QUIET_S + OUTAGE_S)
        ready_s = start(follower)
        figures = case.figures(trading.report())
    is_met = ready_s <= 3 and not figures["slow_seconds"]
    return figures | {"fault_at_s": QUIET_S + OUTAGE_S, "ready_s": ready_s, "met": is_met}


def rolling_restart(case: Case) -> Record:
    """Stops and starts each node of one kernel in turn, its leader first."""
    with case.market() as (small, trading):
        kernel = small.last_kernel()
        trading.begin()
        began, readies_s = trading.at(QUIET_S), []
        for node in small.replicas(kernel):
            node.stop()
            readies_s.append(start(node))
        rolled_s = round(time.time() - began, 2)
        figures = case.figures(trading.report())
    is_met = (
        max(readies_s) <= 3
        and not figures["slow_seconds"]
        and QUIET_S + rolled_s <= case.settings["seconds"]
    )
    return figures | {
        "fault_at_s": QUIET_S,
        "ready_s": max(readies_s),
        "rolled_s": rolled_s,
        "met": is_met,
    }


def log_unread(case: Case) -> Record:
    """A node logs to a pipe that is full. A peer is killed, which gives it something to say."""
    with case.market() as (small, trading):
        kernel = small.last_kernel()
        node = small.replicas(kernel)[0]
        node.stop()
        node.log.unlink()
        os.mkfifo(node.log)
        pipe = os.open(node.log, os.O_RDWR | os.O_NONBLOCK)
        small.cluster.cleanup.callback(os.close, pipe)
        start(node)
        trading.begin()
        trading.at(QUIET_S)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(pipe, b".")
        # The kernel then has no majority without this node.
        [peer for peer in small.replicas(kernel) if peer is not node][-1].kill()
        trading.at(case.settings["seconds"])
        os.read(pipe, 1 << 20)
        figures = case.figures(trading.report())
    after_s = usual_after_s(figures["p99_ms_by_second"][QUIET_S:], case.usual_ms)
    return figures | {
        "fault_at_s": QUIET_S,
        "usual_after_s": after_s,
        "met": after_s == 0 and not figures["given_up"],
    }


def start(node: Node) -> float:
    """Returns the seconds until the node was ready."""
    began = time.time()
    node.start()
    wait_for(f"node {node.id} to be ready", node.is_ready, period_s=0.1)
    return round(time.time() - began, 2)


WORKLOADS = {
    f"small-leader-{name}": workload(
        f"a leader is {name}",
        leader_lost,
        "longest_gap_ms",
        least_s=QUIET_S + OUTAGE_S,
        seconds=12,
        fault=fault,
    )
    for name, fault in (("killed", "kill"), ("paused", "pause"), ("cut-off", "cut"))
} | {
    "small-slow-cpu": workload(
        "a leader has a tenth of its CPU", slow_machine, "lead_lost_s lead_regained", seconds=45
    ),
    "small-slow-disk": workload(
        "a leader's disk takes 20 writes a second",
        slow_machine,
        "lead_lost_s lead_regained",
        seconds=45,
        writes_per_s=20,
    ),
    "small-node-returns": workload(
        "a node returns", node_returns, "ready_s", seconds=40, contracts=2_000_000
    ),
    "small-rolling-restart": workload(
        "a kernel's nodes restart in turn",
        rolling_restart,
        "ready_s rolled_s",
        seconds=60,
        contracts=2_000_000,
    ),
    "small-log-unread": workload(
        "nobody reads a node's log", log_unread, "usual_after_s", seconds=12
    ),
}
