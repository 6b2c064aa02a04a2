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
    body = b"".join(line.text for line in lines)
    message = Message("POST", "/v1/batch", {b"content-type": b"application/x-ndjson"}, body)
    url = nodes.current
    problems: dict[int, Problem] = {}
    of_the_rest = unanswered(f"{url} ended the stream before it answered")
    try:
        lines[0].effort.carries(message.body)
        with nodes.attempt(message, lines[0].effort.attempt_limit_s()) as response:
            for members in map(parse, pieces(response, b"\n")):
                if members["status"] == 200:
                    lines[members["index"]].end = build(Answer, members)
                else:
                    problems[members["index"]] = problem_in(members, has_passed_a_proxy(response))
    except Setback as setback:
        of_the_rest = setback.problem

    pause_s = 0.0
    for index, line in enumerate(lines):
        if line.end is None:
            problem = problems.get(index, of_the_rest)
            nodes.blame(url, problem)
            try:
                pause_s = max(pause_s, line.effort.pause_s(problem))
            except Error as error:
                line.end = error
    return pause_s
