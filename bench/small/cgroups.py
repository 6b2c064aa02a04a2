"""Limits on a node's CPU, memory and disk, by Linux's control groups of either version.

Groups are made beneath the one that this process is in, so whatever limits it still limits the nodes.
"""

import contextlib
import os
import shlex
from collections.abc import Iterator
from pathlib import Path

from meter import RigError
from rig import wait_for

#: A node that has spent its quota waits for the next period. The default of 100 ms would be a stall, not a slow core.
PERIOD_US = 4_000
#: Linux accepts no smaller quota.
QUOTA_MIN_US = 1_000
ADVICE = "Run as root, or with cgroup v2 under `systemd-run --user --scope -p Delegate=yes`"


class Cgroup:
    """The limits of one node."""

    def __init__(self, folders: dict[str, Path]) -> None:
        self._folders = folders

    def wrap(self, command: list[str]) -> list[str]:
        """The command, entering the group first, so that the program sees its limits from its start."""
        files = sorted(
            {shlex.quote(str(folder / "cgroup.procs")) for folder in self._folders.values()}
        )
        return [
            "sh",
            "-c",
            "".join(f"echo $$ >{file} && " for file in files) + 'exec "$@"',
            "sh",
            *command,
        ]

    def limit_cpu(self, cores: float) -> None:
        quota_us = max(QUOTA_MIN_US, round(cores * PERIOD_US))
        period_us = round(quota_us / cores)
        v1 = {"cpu.cfs_period_us": f"{period_us}", "cpu.cfs_quota_us": f"{quota_us}"}
        self._set("cpu", v1, {"cpu.max": f"{quota_us} {period_us}"})

    def limit_memory(self, mib: int) -> None:
        self._set("memory", {"memory.limit_in_bytes": f"{mib}M"}, {"memory.max": f"{mib}M"})

    def limit_writes(self, folder: Path, per_s: int | None) -> None:
        """Limits writes to the disk that holds the folder. `None` lifts the limit."""
        disk = _disk_of(folder)
        v1 = {"blkio.throttle.write_iops_device": f"{disk} {per_s or 0}"}
        self._set("io", v1, {"io.max": f"{disk} wiops={per_s or 'max'}"})

    def _set(self, controller: str, v1: dict[str, str], v2: dict[str, str]) -> None:
        folder = self._folders[controller]
        with _explained(controller):
            for file, value in (v2 if _is_v2(folder) else v1).items():
                (folder / file).write_text(value)


@contextlib.contextmanager
def cgroups(count: int, controllers: list[str]) -> Iterator[list[Cgroup]]:
    """Groups for `cpu`, `memory` or `io`. They are removed afterwards, so their processes must have been killed."""
    name = f"crank-bench-{os.getpid()}"
    memberships, mounts = (Path("/proc/self", file).read_text() for file in ("cgroup", "mountinfo"))
    parents = {
        controller: own_folder(controller, memberships, mounts) for controller in controllers
    }
    with contextlib.ExitStack() as undo:

        def make(folder: Path) -> Path:
            if not folder.exists():
                folder.mkdir()
                undo.callback(wait_for, f"{folder} to be empty", lambda: _remove(folder))
            return folder

        folders: list[dict[str, Path]] = [{} for _ in range(count)]
        for controller, parent in parents.items():
            with _explained(controller):
                delegated = parent / "cgroup.subtree_control"
                if _is_v2(parent) and controller not in delegated.read_text().split():
                    # In v2, a group that hands a controller down may have no processes of its own.
                    if not (parent / name).exists():
                        (make(parent / name) / "cgroup.procs").write_text("0")
                        undo.callback((parent / "cgroup.procs").write_text, "0")
                    delegated.write_text(f"+{controller}")
                    undo.callback(delegated.write_text, f"-{controller}")
                for number, own in enumerate(folders):
                    own[controller] = make(parent / f"{name}-{number}")
        yield [Cgroup(own) for own in folders]


def own_folder(controller: str, memberships: str, mounts: str) -> Path:
    """A process's group for a controller, from the text of its `cgroup` and `mountinfo` in /proc."""
    entries = (line.split(":", 2) for line in memberships.splitlines())
    groups = {name: Path(path) for _, names, path in entries for name in names.split(",")}
    v1_name = "blkio" if controller == "io" else controller
    is_v1 = v1_name in groups
    group = groups.get(v1_name if is_v1 else "")
    for line in mounts.splitlines():
        _, _, _, root, point, *_, kind, _, options = line.split(" ")
        is_ours = kind == "cgroup" and v1_name in options.split(",") if is_v1 else kind == "cgroup2"
        if is_ours and group and group.is_relative_to(root):
            return Path(point) / group.relative_to(root)
    raise RigError(
        f"this workload limits each node's {controller}, and no cgroup for that is mounted"
    )


@contextlib.contextmanager
def _explained(controller: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise RigError(
            f"cannot limit a node's {controller} with a cgroup: {error}. {ADVICE}"
        ) from None


def _is_v2(folder: Path) -> bool:
    return (folder / "cgroup.controllers").exists()


def _remove(folder: Path) -> bool:
    with contextlib.suppress(OSError):
        folder.rmdir()
    return not folder.exists()


def _disk_of(folder: Path) -> str:
    number = folder.stat().st_dev
    device = Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}").resolve()
    if not device.exists():
        raise RigError(
            f"{folder} is on no block device, so its writes cannot be slowed: give another --dir"
        )
    return (
        ((device.parent if (device / "partition").exists() else device) / "dev").read_text().strip()
    )
