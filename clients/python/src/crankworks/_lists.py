"""What a cluster lists: snapshots, tasks and log lines."""

from dataclasses import dataclass
from typing import Any


@dataclass(frozen=True)
class Snapshot:
    """A consistent cut through all kernels. At a close, no trade was open."""

    id: str
    time_ms: int
    close: bool


@dataclass(frozen=True)
class Task:
    """A handler that waits. A wait has `for`, `until_ms`, `actor`, `asset`, `method`, `stage`."""

    kernel: int
    actor: str
    method: str
    request: str | None
    began_ms: int
    waiting_since_ms: int
    failing: bool
    cancelling: bool
    waits: list[dict[str, Any]]
    wait_count: int


@dataclass(frozen=True)
class TaskPage:
    """Some tasks, oldest first. Those of `silent_kernels` are missing."""

    tasks: list[Task]
    next: str | None
    silent_kernels: list[int]


@dataclass(frozen=True)
class LogLine:
    """One line that an actor has logged."""

    time_ms: int
    delivery: str
    actor: str
    level: str
    text: str


@dataclass(frozen=True)
class LogPage:
    """Some lines, oldest first. With `gap`, earlier ones may no longer be kept."""

    lines: list[LogLine]
    next: str
    gap: bool
    silent_kernels: list[int]
