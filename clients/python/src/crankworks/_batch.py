"""Many requests over `/v1/batch`. Each has its own attempts: only the unsettled go again."""

import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

from ._answer import Answer, Error, Problem, Setback, build, parse, problem_in, unanswered
from ._connections import Message, pieces
from ._effort import Effort
from ._nodes import Nodes
from ._probe import has_passed_a_proxy
from ._request import Call, Read, as_line, key_of

# A node stops reading while its answers go unread, and nothing is read here until all is sent. So
# a body is no more than sockets hold, unless it is a single line.
BODY_BYTES_MAX = 64 << 10


@dataclass
class Line:
    text: bytes
    effort: Effort
    end: Answer | Error | None = None


def send_all(
    nodes: Nodes, requests: Iterable[Call | Read], effort: Callable[[str | None], Effort]
) -> list[Answer | Error]:
    # All are written first, so that an argument that is not JSON raises before any has been sent.
    requests = list(requests)  # A `Call` knows of its own sends only while it lives.
    written = [(as_line(request), key_of(request)) for request in requests]
    ends: list[Answer | Error] = []
    for group in _groups(written):
        lines = unsettled = [Line(text, effort(key)) for text, key in group]
        while unsettled:
            pause_s = _attempt(nodes, unsettled)
            if unsettled := [line for line in unsettled if line.end is None]:
                time.sleep(pause_s)
        ends += [line.end for line in lines if line.end is not None]
    return ends


def _groups(written: list[tuple[bytes, str | None]]) -> Iterator[list[tuple[bytes, str | None]]]:
    start = size = 0
    for index, (text, _) in enumerate(written):
        if size and size + len(text) > BODY_BYTES_MAX:
            yield written[start:index]
            start, size = index, 0
        size += len(text)
    yield written[start:]


def _attempt(nodes: Nodes, lines: list[Line]) -> float:
    """Sends each line once, and returns how long to pause before the next attempt."""
    texts, pause_s = [line.text for line in lines], 0.0
    lines[0].effort.carries(b"".join(texts))
    for index, told in list(exchange(nodes, texts, lines[0].effort.attempt_limit_s())):
        if isinstance(told, Answer):
            lines[index].end = told
            continue
        try:
            pause_s = max(pause_s, lines[index].effort.pause_s(told))
        except Error as error:
            lines[index].end = error
    return pause_s


def exchange(
    nodes: Nodes, texts: list[bytes], limit_s: float
) -> Iterator[tuple[int, Answer | Problem]]:
    """Sends one batch, and gives each line's index and end as soon as that is known."""
    headers = {b"content-type": b"application/x-ndjson"}
    url, waiting = nodes.current, set(range(len(texts)))
    of_the_rest = unanswered(f"{url} ended the stream before it answered")
    try:
        with nodes.attempt(Message("POST", "/v1/batch", headers, b"".join(texts)), limit_s) as reply:
            for members in map(parse, pieces(reply, b"\n")):
                told: Answer | Problem
                if members["status"] == 200:
                    told = build(Answer, members)
                else:
                    told = problem_in(members, has_passed_a_proxy(reply))
                    nodes.blame(url, told)
                waiting.discard(members["index"])
                yield members["index"], told
    except Setback as setback:
        of_the_rest = setback.problem
    for index in waiting:
        nodes.blame(url, of_the_rest)
        yield index, of_the_rest
