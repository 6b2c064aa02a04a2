"""A client for Crankworks. Begin with `Client`."""

from ._answer import Answer, Error, KernelBatch, Outcome, Problem, Receipt
from ._client import Client
from ._events import Event, Events
from ._request import Call, Read, new_key

__all__ = [
    "Answer",
    "Call",
    "Client",
    "Error",
    "Event",
    "Events",
    "KernelBatch",
    "Outcome",
    "Problem",
    "Read",
    "Receipt",
    "new_key",
]
