"""A kernel's events or an actor's feed, in order, through any number of broken connections."""

import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

from ._answer import Setback, build, parse, problem_in, unanswered
from ._connections import Message, pieces
from ._effort import Effort
from ._nodes import Nodes

# A node says something every ten seconds.
SILENCE_LIMIT_S = 25.0
# How a node that stops ends every stream, however well it has served it.
STOPPING = "this node is stopping"
# The last frame of a stream that is complete.
END = b": end"


@dataclass(frozen=True, kw_only=True)
class Event:
    """Something that an actor emitted. Give `cursor` as `after` to go on with the next."""

    cursor: str
    kernel: int
    batch: int
    time_ms: int
    type: str
    id: str
    topic: str
    data: Any
    cbor_hex: str | None = None
    """The data's bytes, if JSON cannot hold it."""
    delivery: str | None = None
    """In a feed: the delivery that emitted it, for a trace."""
    request: str | None = None
    """In a feed: the request that this delivery answered, if any."""
    recipients: list[str] = field(default_factory=list, hash=False)
    """In a feed of many actors: those that it is addressed to, as `type/id`."""


class Events:
    """From `Client.events` or `Client.feed`. Each loop goes on from where the last one stopped.

    A loop raises `Error` if no node has served it for the client's timeout. The code
    `cursor_expired` is final: the next event is no longer kept.
    """

    def __init__(self, nodes: Nodes, target: str, after: str | None, timeout_s: float) -> None:
        self._nodes, self._target, self._timeout_s = nodes, target, timeout_s
        self.cursor = after
        """How far it has read, which may be beyond the last event that it gave."""

    def __iter__(self) -> Iterator[Event]:
        effort, streams_in_vain = None, 0
        while True:
            has_opened = has_served = False
            resume = {} if self.cursor is None else {b"last-event-id": self.cursor.encode()}
            message = Message("GET", self._target, resume, is_endless=True)
            try:
                with self._nodes.attempt(message, SILENCE_LIMIT_S) as response:
                    for frame in pieces(response, b"\n\n"):
                        if frame == END:
                            return
                        event = self._take(frame)
                        # Even a stream that is stuck begins with a frame.
                        has_opened, has_served = True, has_opened or event is not None
                        if event:
                            yield event
                    raise Setback(unanswered("the stream was cut short"))
            except Setback as setback:
                if has_opened:
                    has_served |= setback.problem.detail.startswith(STOPPING)
                    is_in_vain = not has_served and setback.problem.status != 0
                    streams_in_vain = streams_in_vain + 1 if is_in_vain else 0
                    # A single one may have been quiet and well, until just before its end.
                    effort = effort if streams_in_vain > 1 else None
                effort = effort or Effort(self._timeout_s)
                time.sleep(effort.pause_s(setback.problem))

    def _take(self, frame: bytes) -> Event | None:
        """The cursor moves only past whole frames, so one that was cut off comes again."""
        fields = dict(line.partition(b": ")[::2] for line in frame.split(b"\n"))
        if fields.get(b"event") == b"error":
            raise Setback(problem_in(parse(fields[b"data"])))
        event = build(Event, parse(fields[b"data"])) if b"data" in fields else None
        if b"id" in fields:
            self.cursor = fields[b"id"].decode()
        return event
