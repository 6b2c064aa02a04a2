"""A cluster in which each node is a small machine: one replica, a share of one core, and a delay to its peers."""

import contextlib
import copy
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path

from meter import Meter, RigError
from rig import Cluster, Node, Rig, sleep_until, wait_for
from trading import load_options

from small.cgroups import Cgroup, cgroups
from small.figures import Record
from small.wire import Wire

#: `crank dev` adds these to divide one machine among its nodes. Without them each node takes its defaults.
THREAD_FLAGS = ("--io-threads", "--node-threads", "--run-threads", "--archive-threads")
#: A hundred nodes that sync to one disk would stall together, as those of separate machines never do.
MEMORY = Path("/dev/shm")


class Layout:
    """Divides the cores: a quarter for the generator and the wire, and the rest for the nodes."""

    def __init__(self, cores: list[int], millicores: int) -> None:
        if millicores and not 10 <= millicores <= 1000:
            raise RigError("--millicores must be from 10 to 1000, or 0 for no limit")
        spare = max(1, len(cores) // 4)
        self.spare = cores[-spare:]
        #: The core of each node. No core is promised more than it has.
        self.places = cores[:-spare] * (1000 // max(millicores, 10))

    def shape(self, kernels: int | None, replicas: int) -> Record:
        """A node for each replica of so many kernels, or of as many as fit."""
        kernels = kernels or max(2, len(self.places) // replicas)
        if kernels * replicas > len(self.places):
            raise RigError(
                f"{kernels} kernels of {replicas} replicas need {kernels * replicas} nodes, and these cores hold "
                f"{len(self.places)}: give fewer --kernels, --replicas or --millicores"
            )
        return {"kernels": kernels, "nodes": kernels * replicas}


class Machines:
    """The cluster, with the means to slow or cut off each of its nodes."""

    def __init__(self, cluster: Cluster, wire: Wire, limits: list[Cgroup]) -> None:
        self.cluster, self.wire = cluster, wire
        self._limits = dict(zip(cluster.nodes, limits, strict=True))

    def limits(self, node: Node) -> Cgroup:
        return self._limits[node]

    def replicas(self, kernel: int) -> list[Node]:
        """A kernel's nodes, with its leader first."""
        listing = wait_for(
            "a leader",
            lambda: (it := self.cluster.kernels()[kernel])["leader"] and it,
            period_s=0.2,
        )
        ids = {replica["node"] for replica in listing["replicas"]}
        return sorted(
            (it for it in self.cluster.nodes if it.id in ids),
            key=lambda it: it.id != listing["leader"],
        )

    def last_kernel(self) -> int:
        """The kernel to disturb. It is the furthest from the first nodes, which also run the control plane."""
        kernels = self.cluster.kernels()
        return int(
            max(kernels, key=lambda kernel: min(it["node"] for it in kernel["replicas"]))["id"]
        )

    def kernel_of(self, actor: str) -> int:
        return int(self.cluster.nodes[0].get(f"/v1/route/{actor}")["kernel"])


@contextlib.contextmanager
def machines(rig: Rig, settings: Record, app: Path | None = None) -> Iterator[Machines]:
    """Founds a cluster as every benchmark does, and then starts its nodes again within their limits."""
    cores = sorted(os.sched_getaffinity(0))
    layout, memory_mib = Layout(cores, settings["millicores"]), settings.get("memory_mib")
    controllers = ["cpu", *["memory"] * bool(memory_mib), *["io"] * ("writes_per_s" in settings)]
    with contextlib.ExitStack() as cleanup:
        rig = copy.deepcopy(rig)
        rig.build.app = app or rig.build.app
        # Files in memory count towards a limit on memory, and cannot be slowed.
        if controllers == ["cpu"] and not settings["dir"]:
            rig.folder = MEMORY
        if settings.get("archive"):
            rig.folder.mkdir(parents=True, exist_ok=True)
            store = cleanup.enter_context(
                tempfile.TemporaryDirectory(prefix="archive-", dir=rig.folder)
            )
            rig.dev_flags += ["--archive", os.path.abspath(store)]
        limits = cleanup.enter_context(cgroups(settings["nodes"], controllers))
        cleanup.callback(os.sched_setaffinity, 0, cores)
        os.sched_setaffinity(0, layout.spare)
        wire = Wire(settings["round_trip_us"], max(1, len(layout.spare) // 2), cleanup)
        os.sched_setaffinity(0, cores)
        cluster = cleanup.enter_context(rig.cluster(settings))
        os.sched_setaffinity(0, layout.spare)

        hosts = [replica["node"] for kernel in cluster.kernels() for replica in kernel["replicas"]]
        if len(set(hosts)) != len(hosts):
            raise RigError("the cluster has put two replicas on one node")
        cluster.stop()
        for node, limit, core in zip(cluster.nodes, limits, layout.places, strict=False):
            if settings["millicores"]:
                limit.limit_cpu(settings["millicores"] / 1000)
            if memory_mib:
                limit.limit_memory(memory_mib)
            # On several cores, one thread would take the whole quota of a period from the others.
            command = ["taskset", "-c", str(core), *without_thread_flags(node.command)]
            node.command = limit.wrap(command + wire.flags(node, cluster.nodes))
            node.start()
        for node in cluster.nodes:
            wait_for(f"node {node.id} to be ready within its limits", node.is_ready, period_s=0.2)
        cluster.wait_until_leaders_stay()
        yield Machines(cluster, wire, limits)


def without_thread_flags(command: list[str]) -> list[str]:
    pairs = zip(["", *command], command, strict=False)
    return [
        word for before, word in pairs if before not in THREAD_FLAGS and word not in THREAD_FLAGS
    ]


class Trading:
    """A market that is open, and trades once it is told to begin."""

    def __init__(self, cluster: Cluster, settings: Record, *options: object) -> None:
        self._cluster, self._seconds = cluster, int(settings["seconds"])
        self._job = cluster.begin(
            *load_options(settings), "--timeout-ms", settings["timeout_ms"], "--on-cue", *options
        )
        self._prefix = self._job.when_it_says("load: ready, with prefix", patience_s=1800)[
            1
        ].strip()
        self._start, self._terms = 0.0, 0

    def firm(self, rank: int) -> str:
        return f"firm/{self._prefix}-f{rank}"

    def split_by_hand(self) -> None:
        """Splits the five large firms, so that a run about something else does not measure a cold start."""
        for rank in range(5):
            self._cluster.nodes[0].get(f"/v1/actors/{self.firm(rank)}/split", b"null")
            wait_for("a firm to split", lambda rank=rank: self.is_split(rank), period_s=0.2)

    def is_split(self, rank: int) -> bool:
        return bool(
            (self._cluster.nodes[0].ask(f"/v1/state/{self.firm(rank)}?most=1")[1] or {}).get(
                "branches"
            )
        )

    def begin(self) -> None:
        self._terms = self._cluster.terms()
        self._job.cue()
        self._start = self._job.start_of_measuring()

    def at(self, second: float) -> float:
        """Sleeps until so far into the measured seconds, and returns the time."""
        return sleep_until(self._start + second)

    def report(self) -> Record:
        """The generator's report, with the elections since trading began."""
        report: Record = self._job.report()
        return report | {"elections": self._cluster.terms() - self._terms}

    def cores(self, meters: list[Meter]) -> float:
        """How many cores these processes kept busy in the measured seconds."""
        return round(
            sum(it.cpu_s_between(self._start, self._start + self._seconds) for it in meters)
            / self._seconds,
            2,
        )

    def generator_cores(self) -> float:
        return self.cores([self._job.meter])
