"""What time and size cost: a long run with an archive, memory that runs out, and a thousand kernels."""

import contextlib
import time
from collections import Counter

from meter import RigError
from rig import Node, Rig
from trading import MARKET, Workload

from small.case import QUIET_S, Case, workload
from small.failures import start
from small.figures import Record, against_usual, usual_p99_ms, worst
from small.machines import Trading

#: The run without an archive, which the cost is taken against, lasts at most so long.
UNARCHIVED_S = 120
FEW_KERNELS = 64
GROWTH_A_REQUEST = 500


def archived(case: Case) -> Record:
    without = case.control(seconds=min(UNARCHIVED_S, case.settings["seconds"]))
    with case.market() as (small, trading):
        trading.begin()
        figures = case.figures(trading.report())
        percent = round(100 * (1 - without["cores_used"] / trading.cores(small.cluster.meters)), 1)
    is_met = not figures["elections"] and not figures["slow_seconds"] and percent < 5
    return figures | {"archive_cpu_percent": percent, "met": is_met}


def outgrown(case: Case) -> Record:
    """Beside the usual load, a client grows one kernel until it is refused for good or a node dies."""
    with case.market() as (small, trading):
        kernel, door = small.last_kernel(), small.cluster.nodes[0]
        nodes, grower = small.replicas(kernel), Grower(door, case.settings["growth"])
        firm, drill = (
            small.cluster.name_on(kernel, actor_type, "grower") for actor_type in ("firm", "drill")
        )
        trading.begin()
        end = trading.at(QUIET_S) + case.settings["seconds"] - QUIET_S
        while time.time() < end and not any(node.has_ended() for node in nodes):
            grower.grow(firm, drill)
        node_mib = max(node.meter.memory_mib_between(0, end) for node in nodes)
        died = sum(node.has_ended() for node in small.cluster.nodes)
        # Without more memory the books could not be checked.
        for node in small.cluster.nodes if died else []:
            small.limits(node).limit_memory(4 * case.settings["memory_mib"])
        for node in small.cluster.nodes:
            if node.has_ended():
                node.start()
        figures, restarts = case.figures(trading.report()), False
        if not died:
            with contextlib.suppress(RigError):
                for node in nodes:
                    node.kill()
                    start(node)
                restarts = True
    is_met = restarts and grower.is_refused and not figures["given_up"]
    return (
        figures
        | grower.figures()
        | {"node_mib": node_mib, "nodes_died": died, "restarts": restarts, "met": is_met}
    )


class Grower:
    """Adds to a kernel's `state` by opening contracts, or uses up its `quotas` with tasks that sleep for a day."""

    def __init__(self, door: Node, growth: str) -> None:
        self._door, self._growth, self._sent = door, growth, 0
        self._statuses: Counter[int] = Counter()
        self._refusal = ""
        #: Whether all of the last request was refused.
        self.is_refused = False

    def grow(self, firm: str, drill: str) -> None:
        numbers = range(self._sent, self._sent + GROWTH_A_REQUEST)
        self._sent += GROWTH_A_REQUEST
        lines: list[Record]
        if self._growth == "state":
            terms = {"buyer": firm, "seller": "s" * 200, "symbol": "S" * 200}
            lines = [
                {"type": "contract", "id": f"{firm}:{it:0200}", "method": "open", "args": terms}
                for it in numbers
            ]
        else:
            lines = [
                {
                    "type": "drill",
                    "id": drill,
                    "method": "nap",
                    "args": {"ms": 86_400_000},
                    "async": True,
                }
                for _ in numbers
            ]
        answers = self._door.batch(lines)
        self._statuses.update(answer["status"] for answer in answers)
        self.is_refused = bool(answers) and all(
            answer.get("outcome") == "refused" for answer in answers
        )
        if self.is_refused:
            self._refusal = f"{answers[-1]['code']}: {answers[-1]['detail']}"
            time.sleep(0.5)

    def figures(self) -> Record:
        grown = self._statuses[200] + self._statuses[202]
        return {"grown": grown, "growth_refused": self.is_refused, "refusal": self._refusal}


def many_kernels(rig: Rig, settings: Record) -> Record:
    """On three nodes without limits, since no machine holds a node for each of 3,072 replicas."""
    if settings["kernels"] <= FEW_KERNELS or settings["runs"] < 1:
        raise RigError(f"--kernels must be over {FEW_KERNELS}, and --runs at least 1")

    def trade(kernels: int) -> Record:
        with rig.cluster(settings | {"kernels": kernels}) as cluster:
            time.sleep(QUIET_S)
            idle_mib = max(
                meter.memory_mib_between(time.time() - 1, time.time()) for meter in cluster.meters
            )
            trading = Trading(cluster, settings)
            trading.begin()
            report = trading.report()
            return report | {
                "idle_mib": idle_mib,
                "node_mib": max(it.peak_memory_mib() for it in cluster.meters),
            }

    def compare(few: Record, many: Record) -> Record:
        added = (settings["kernels"] - FEW_KERNELS) * settings["replicas"] / settings["nodes"]
        idle, busy = (
            round((many[name] - few[name]) / added, 2) for name in ("idle_mib", "node_mib")
        )
        ratio = round(usual_p99_ms(many) / usual_p99_ms(few), 2)
        return against_usual(many, usual_p99_ms(few)) | {
            "ok": few["ok"] and many["ok"],
            "findings": few["findings"] + many["findings"],
            "usual_ms": usual_p99_ms(few),
            "idle_replica_mib": idle,
            "busy_replica_mib": busy,
            "p99_over_usual": ratio,
            "met": idle <= 1 and ratio <= 3,
        }

    runs = [
        compare(trade(FEW_KERNELS), trade(settings["kernels"])) for _ in range(settings["runs"])
    ]
    return worst(runs) | {"runs": runs}


WORKLOADS = {
    "small-archive": workload(
        "20 minutes with --archive",
        archived,
        "archive_cpu_percent",
        seconds=1_200,
        runs=1,
        archive=True,
    ),
    **{
        f"small-memory-{growth}": workload(
            f"a client grows a kernel's {growth} past its nodes' memory",
            outgrown,
            "grown growth_refused node_mib nodes_died restarts",
            seconds=90,
            memory_mib=256,
            growth=growth,
        )
        for growth in ("state", "quotas")
    },
    "many-kernels": Workload(
        "1,024 kernels against 64, at the same load",
        many_kernels,
        MARKET
        | {"kernels": 1_024, "skew": "clearing", "rate": 8_000, "timeout_ms": 30_000, "runs": 3},
        ["usual_ms", "p99_over_usual", "idle_replica_mib", "busy_replica_mib", "given_up", "met"],
    ),
}
