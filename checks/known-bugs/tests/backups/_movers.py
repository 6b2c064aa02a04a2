"""Three nodes that can be moved to other addresses, as the manual says."""

import shutil
import signal

from _nodes import Nodes

QUIET = ["--run-threads=1", "--io-threads=1", "--request-timeout-ms=2000"]


def site(name: str, base: int, store: str) -> Nodes:
    return Nodes(name, base=base, extra=[*QUIET, "--archive", store])


def copy_folders(old: Nodes, new: Nodes) -> Nodes:
    old.stop(sig=signal.SIGTERM)
    for n in range(1, old.n + 1):
        shutil.rmtree(f"{new.dir}/n{n}", ignore_errors=True)
        shutil.copytree(f"{old.dir}/n{n}", f"{new.dir}/n{n}")
    return new


def add(cluster: Nodes, calls: int) -> int:
    """Makes so many calls, and returns how many the actor has had in all."""
    answers = [cluster.must("puppet/p/perform", [{"Add": 1}, "Count"]) for _ in range(calls)]
    return int(answers[-1]["result"][0])


def exits(cluster: Nodes) -> dict[int, int]:
    return {n: code for n, it in cluster.p.items() if (code := it.poll()) is not None}
