"""Sends a request until it has an answer that is final, or time is up."""

import json
import os
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, TypeVar

from ._answer import Answer, Error, Receipt, Setback, answer_in, build, parse
from ._batch import send_all
from ._connections import Message
from ._effort import Effort
from ._events import Events
from ._gatherer import LINE_BYTES_MAX, Gatherer
from ._lists import LogLine, LogPage, Snapshot, Task, TaskPage
from ._nodes import Nodes
from ._request import Call, Read, as_line, as_message, key_of, new_key, path, query

T = TypeVar("T")
TIMEOUT_S = 30.0
# By default nginx takes a request line of 8 KiB. A longer read goes as a line of a batch.
TARGET_BYTES_MAX = 7000


class Client:
    """A handle on a cluster, which threads may share.

    `urls` are nodes of one cluster, as a list or with commas between them. `ca_cert` is the path
    of the authority's certificate. These and `token` default to `CRANK_URL`, `CRANK_CA_CERT` and
    `CRANK_TOKEN`; a token is sent only over TLS. `timeout_s` is how long a request may take. By
    default that is 30 s, which begin again whenever a node says that a call still runs.
    """

    def __init__(
        self,
        urls: str | Sequence[str] | None = None,
        *,
        token: str | None = None,
        ca_cert: str | os.PathLike[str] | None = None,
        timeout_s: float | None = None,
    ) -> None:
        self._is_patient = timeout_s is None
        timeout_s = TIMEOUT_S if timeout_s is None else timeout_s
        urls = os.environ.get("CRANK_URL", "") if urls is None else urls
        self._nodes = Nodes(
            urls.split(",") if isinstance(urls, str) else urls,
            os.environ.get("CRANK_TOKEN") if token is None else token,
            os.environ.get("CRANK_CA_CERT") if ca_cert is None else os.fspath(ca_cert),
            timeout_s,
        )
        self._timeout_s = timeout_s
        self._gatherer = Gatherer(self._nodes)

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes its connections."""
        self._nodes.close()

    @property
    def node(self) -> str:
        """The URL that the next attempt goes to."""
        return self._nodes.current

    def call(
        self, type: str, id: str, method: str, args: Any = None, *, key: str | None = None
    ) -> Answer:
        """Calls a method, at most once for each key, and waits for its end."""
        call = Call(type, id, method, args) if key is None else Call(type, id, method, args, key)
        return self.send(call)

    def read(
        self, type: str, id: str, view: str, args: Any = None, *, min_batch: int | None = None
    ) -> Answer:
        """Reads a view: linearizably, unless `min_batch` lets any replica that far on answer."""
        return self.send(Read(type, id, view, args, min_batch))

    def send(self, request: Call | Read) -> Answer:
        """Sends a call or a read. The same `Call` again gets its first answer."""
        message = as_message(request)
        if len(message.target) > TARGET_BYTES_MAX:
            [end] = self.batch([request])
            if isinstance(end, Error):
                raise end
            return end
        if self._gatherer.process != os.getpid():
            self._gatherer = Gatherer(self._nodes)
        effort = self._effort(key_of(request))
        with self._gatherer.counting() as shares:
            if shares and len(text := as_line(request)) <= LINE_BYTES_MAX:
                told = self._gatherer.attempt(text, effort.attempt_limit_s())
                if isinstance(told, Answer):
                    return told
                time.sleep(effort.pause_s(told))
            return self._retry(message, effort, answer_in)

    def submit(self, call: Call) -> Receipt:
        """Returns as soon as a call is saved, after which it is never lost. See `wait`."""
        message, effort = as_message(call, until_saved=True), Effort(self._timeout_s, key_of(call))
        return self._retry(message, effort, lambda members: build(Receipt, members))

    def wait(self, request: Receipt | str, *, timeout_s: float | None = None) -> Answer:
        """Polls until a saved call has ended. At a timeout, the error is `unknown` (`running`)."""
        name = request if isinstance(request, str) else request.request
        if name is None:
            raise ValueError("only a call can be waited for")
        message = Message("GET", path("requests", name))
        if timeout_s is not None:
            return self._poll(message, timeout_s)
        effort = Effort(self._timeout_s, is_saved=True, is_patient=self._is_patient)
        return self._retry(message, effort, answer_in)

    def cancel(self, request: Receipt | str, *, note: str = "") -> None:
        """Cancels a saved call, and returns once that has been undone.

        It is refused with `too_late` if the call goes on, and with `already_ended` if that has
        ended otherwise. The note is for the call's trace.
        """
        name = request if isinstance(request, str) else request.request
        if name is None:
            raise ValueError("only a call can be cancelled")
        self._command(path("requests", name, "cancel"), {"note": note}, dict)

    def look_up(
        self, type: str, id: str, key: str, *, principal: str | None = None
    ) -> Answer | None:
        """The answer to the call that had a key, however long ago, or None if there was none.

        It runs nothing, and otherwise ends as `wait` does. An error that is neither `failed` nor
        `stalled` says nothing of the call. Only auditors and admins may name another `principal`.
        """
        message = Message("GET", path("keys", type, id, key) + query(principal=principal))
        try:
            return self._poll(message, self._timeout_s)
        except Error as error:
            if error.code == "unknown_request":
                return None
            raise

    def batch(self, requests: Iterable[Call | Read]) -> list[Answer | Error]:
        """Sends many, which run in no set order. Lists how each ended, in the order given."""
        return send_all(self._nodes, requests, self._effort)

    def events(
        self,
        kernel: int,
        *,
        after: str | None = None,
        type: str | None = None,
        id: str | None = None,
        topic: str | None = None,
        follow: bool = True,
    ) -> Events:
        """What a kernel's actors emit, each once and in order.

        `after` is a cursor, "0" for the very first or "now"; by default, the oldest that is kept.
        Without `follow`, it ends with the last that has been emitted.
        """
        wanted = query(kernel=kernel, type=type, id=id, topic=topic, follow=str(follow).lower())
        return Events(self._nodes, path("events") + wanted, after, self._timeout_s)

    def actors(self, type: str, *, prefix: str = "") -> Iterator[str]:
        """The ids of a type's actors, in order, as far as the token's scopes take them in."""
        after = None
        while True:
            page = self._get("actors", type, prefix=prefix, after=after, limit=10_000)
            yield from page["ids"]
            if (after := page["next"]) is None:
                return

    def tasks(self, *, after: str | None = None, limit: int = 100) -> TaskPage:
        """The handlers that wait. For more, give a page's `next` as `after`."""
        page = self._get("tasks", after=after, limit=limit)
        return build(TaskPage, page | {"tasks": [build(Task, it) for it in page["tasks"]]})

    def logs(
        self, type: str | None = None, id: str | None = None, *, after: str | None = None
    ) -> LogPage:
        """What actors have logged lately. To follow, give a page's `next` as `after`."""
        page = self._get("logs", type=type, id=id, after=after)
        return build(LogPage, page | {"lines": [build(LogLine, it) for it in page["lines"]]})

    def trace(self, request: str) -> Any:
        """Every delivery that a request caused, as `crank trace --json` gives it. For auditors."""
        return self._get("history", "traces", request)

    def take_snapshot(self, *, close: bool = False) -> Snapshot:
        """A close is refused with `trades_open` unless the trades under way end within 300 ms."""
        return self._command(path("snapshots"), {"close": close}, lambda it: build(Snapshot, it))

    def snapshots(self) -> list[Snapshot]:
        """All snapshots, oldest first."""
        return [build(Snapshot, it) for it in self._get("snapshots")["snapshots"]]

    def read_at(self, snapshot: str, type: str, id: str, view: str, args: Any = None) -> Answer:
        """Reads a view as it was at a snapshot."""
        text = None if args is None else json.dumps(args, allow_nan=False)
        return build(Answer, self._get("actors", type, id, view, snapshot=snapshot, args=text))

    def feed(
        self,
        type: str,
        id: str,
        *,
        after: str | None = None,
        topic: str | None = None,
        follow: bool = True,
    ) -> Events:
        """The events for one actor, from all kernels, each once and in order.

        The options are those of `events`. `after` may also be a time, as in "2027-01-08T00:00:00Z".
        """
        wanted = query(topic=topic, follow=str(follow).lower())
        return Events(self._nodes, path("feeds", type, id) + wanted, after, self._timeout_s)

    def kernel_of(self, type: str, id: str) -> int:
        """The kernel where an actor lives, and so where its events are."""
        return int(self._get("route", type, id)["kernel"])

    def kernels(self) -> range:
        """Every kernel."""
        return range(self._get("apps")["kernels"])

    def _get(self, *segments: str, **parameters: str | int | None) -> dict[str, Any]:
        target = path(*segments) + query(**parameters)
        takes_a_replay = segments[0] == "history" or "snapshot" in parameters
        message = Message("GET", target, takes_a_replay=takes_a_replay)
        return self._retry(message, Effort(self._timeout_s), dict)

    def _command(self, target: str, order: object, take: Callable[[dict[str, Any]], T]) -> T:
        headers = {b"idempotency-key": new_key().encode(), b"content-type": b"application/json"}
        message = Message("POST", target, headers, json.dumps(order).encode())
        return self._retry(message, Effort(self._timeout_s, is_command=True), take)

    def _poll(self, message: Message, timeout_s: float) -> Answer:
        return self._retry(message, Effort(timeout_s, is_saved=True), answer_in)

    def _effort(self, key: str | None) -> Effort:
        return Effort(self._timeout_s, key, is_patient=self._is_patient)

    def _retry(self, message: Message, effort: Effort, take: Callable[[dict[str, Any]], T]) -> T:
        may_poll = message.method == "POST"
        effort.carries(message.body)
        while True:
            # A repeat would keep its connection while the call runs, but a poll is answered at once.
            polled = effort.running_request if may_poll and self._nodes.is_crowded else None
            asked = message if polled is None else Message("GET", path("requests", polled))
            limit_s = effort.attempt_limit_s(message.takes_a_replay)
            try:
                with self._nodes.attempt(asked, limit_s) as response:
                    return take(parse(response.read()))
            except Setback as setback:
                problem = setback.problem
                if polled is not None and problem.outcome == "refused" and not problem.will_pass:
                    may_poll = False
                else:
                    time.sleep(effort.pause_s(problem))
