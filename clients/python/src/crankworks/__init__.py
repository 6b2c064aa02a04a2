"""A client for Crankworks. Begin with `Client`."""

from ._answer import Answer, Error, KernelBatch, Outcome, Problem, Receipt
from ._client import Client
from ._events import Event, Events
from ._lists import LogLine, LogPage, Snapshot, Task, TaskPage
from ._request import Call, Read, new_key

__all__ = [
    "Answer",
    "Call",
    "Client",
    "Error",
    "Event",
    "Events",
    "KernelBatch",
    "LogLine",
    "LogPage",
    "Outcome",
    "Problem",
    "Read",
    "Receipt",
    "Snapshot",
    "Task",
    "TaskPage",
    "new_key",
]
