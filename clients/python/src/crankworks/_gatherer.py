"""Lets calls and reads that threads make at about the same time share one HTTP request.

A request of its own costs this process many times as much as a line of a batch.
"""

import os
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from queue import SimpleQueue

from ._answer import Answer, Problem, unanswered
from ._batch import BODY_BYTES_MAX, exchange
from ._nodes import Nodes

# With more requests under way than this, further ones share.
ALONE_MAX = 4
# How long the first line of a group waits for others.
LINGER_S = 0.001
# A longer line would make its neighbours wait, or fail at a proxy with it.
LINE_BYTES_MAX = 4 << 10


@dataclass
class Group:
    limit_s: float
    texts: list[bytes] = field(default_factory=list)
    ends: list[SimpleQueue[Answer | Problem]] = field(default_factory=list)
    size: int = 0


class Gatherer:
    """For one process. A child has neither its parent's threads nor its lock."""

    def __init__(self, nodes: Nodes) -> None:
        self.process = os.getpid()
        self._nodes = nodes
        self._under_way: set[object] = set()
        self._lock = threading.Lock()
        self._open: Group | None = None

    @contextmanager
    def counting(self) -> Iterator[bool]:
        """Counts a request as under way, and says whether it should share."""
        mark = object()
        self._under_way.add(mark)
        try:
            yield len(self._under_way) > ALONE_MAX
        finally:
            self._under_way.remove(mark)

    def attempt(self, text: bytes, limit_s: float) -> Answer | Problem:
        """Only for first attempts, since those have about the same time left."""
        end: SimpleQueue[Answer | Problem] = SimpleQueue()
        with self._lock:
            if self._open is None or self._open.size + len(text) > BODY_BYTES_MAX:
                group = Group(limit_s)
                # A thread of its own, so that no caller waits for another's slow call.
                threading.Thread(target=self._send, args=[group], daemon=True).start()
                self._open = group
            self._open.texts.append(text)
            self._open.ends.append(end)
            self._open.size += len(text)
        return end.get()

    def _send(self, group: Group) -> None:
        time.sleep(LINGER_S)
        with self._lock:
            if self._open is group:
                self._open = None
        waiting = dict(enumerate(group.ends))
        try:
            for index, told in exchange(self._nodes, group.texts, group.limit_s):
                waiting.pop(index).put(told)
        except Exception as error:
            # Each caller's next attempt goes alone, and meets this error in its own thread.
            for end in waiting.values():
                end.put(unanswered(repr(error)))
