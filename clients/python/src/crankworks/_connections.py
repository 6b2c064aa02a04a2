"""HTTP exchanges on connections that are kept for the next one.

This uses the standard library, since httpx took three to four times as much CPU for each call.
"""

import os
import ssl
import threading
import time
from collections import defaultdict, deque
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from urllib.parse import urlsplit

from ._answer import Problem, Setback, unanswered, unsent

# A machine that is gone does not even refuse a connection.
CONNECT_LIMIT_S = 3.0
# A node allows each principal 256. More requests than this wait their turn.
CONNECTIONS_MAX = 128
# A firewall may forget a connection that is idle for long, and tell neither end.
IDLE_LIMIT_S = 5.0
# That of a request which found no turn, though others were answered meanwhile. No node is to blame.
QUEUED: Problem = unsent(f"all {CONNECTIONS_MAX} connections are in use")


@dataclass(frozen=True)
class Message:
    method: str
    target: str
    headers: dict[bytes, bytes] = field(default_factory=dict)
    body: bytes | None = None
    takes_a_replay: bool = False
    is_endless: bool = False
    """Whether it may keep its connection for ever, and so must not wait for a turn as calls do."""


class Pool:
    """The connections of one process. On its parent's, a child would read others' answers."""

    def __init__(self) -> None:
        self.turns = threading.Semaphore(CONNECTIONS_MAX)
        self.requests: set[object] = set()
        """Those that have a turn, or wait for one."""
        self.answered_at = 0.0
        self._idle: defaultdict[str, deque[tuple[float, HTTPConnection]]] = defaultdict(deque)
        self._lock = threading.Lock()

    def take(self, url: str) -> HTTPConnection | None:
        while True:
            with self._lock:
                if not self._idle[url]:
                    return None
                _, connection = self._idle[url].pop()
            if _is_open(connection):
                return connection
            connection.close()

    def keep(self, url: str, connection: HTTPConnection) -> None:
        with self._lock:
            self._idle[url].append((time.monotonic(), connection))

    def close_idle(self, for_s: float) -> None:
        since = time.monotonic() - for_s
        with self._lock:
            for idle in self._idle.values():
                while idle and idle[0][0] <= since:
                    idle.popleft()[1].close()


class Connections:
    def __init__(self, tls: ssl.SSLContext) -> None:
        self._tls = tls
        self._pools: dict[int, Pool] = {}
        self._is_closed = False

    def close(self) -> None:
        self._is_closed = True
        self._pool().close_idle(0)

    def check_open(self) -> None:
        if self._is_closed:
            raise RuntimeError("the client is closed")

    @property
    def is_crowded(self) -> bool:
        """Whether a further request must not keep a connection for long."""
        return len(self._pool().requests) >= CONNECTIONS_MAX // 2

    @contextmanager
    def turn(self, message: Message, limit_s: float) -> Iterator[None]:
        """Waits until the message may have a connection."""
        if message.is_endless:
            yield
            return
        pool, mark, began = self._pool(), object(), time.monotonic()
        pool.requests.add(mark)
        try:
            if not pool.turns.acquire(timeout=limit_s):
                raise Setback(QUEUED if pool.answered_at > began else unsent(QUEUED.detail))
            try:
                yield
            finally:
                pool.turns.release()
        finally:
            pool.requests.remove(mark)

    @contextmanager
    def exchange(
        self, url: str, message: Message, more_headers: dict[bytes, bytes], limit_s: float
    ) -> Iterator[HTTPResponse]:
        """Allows each step so long. All that goes wrong, also while reading, is a `Setback`."""
        pool, connection, is_reusable = self._pool(), None, False
        try:
            pool.close_idle(IDLE_LIMIT_S)
            connection = pool.take(url) or self._connect(url, min(limit_s, CONNECT_LIMIT_S))
            connection.sock.settimeout(limit_s)
            target, headers = urlsplit(url).path + message.target, message.headers | more_headers
            # The stubs say that the names of headers must be `str`.
            connection.request(message.method, target, message.body, headers)  # type: ignore[arg-type]
            with connection.getresponse() as response:
                if response.status < 300 and not message.is_endless:
                    pool.answered_at = time.monotonic()
                yield response
                is_reusable = response.isclosed() and not response.will_close
        except (OSError, HTTPException) as error:
            problem = unsent if connection is None else unanswered
            raise Setback(problem(f"{url}: {error!r}")) from None
        finally:
            if connection is not None and is_reusable and not self._is_closed:
                pool.keep(url, connection)
            elif connection is not None:
                connection.close()

    def _pool(self) -> Pool:
        process = os.getpid()
        return self._pools.get(process) or self._pools.setdefault(process, Pool())

    def _connect(self, url: str, limit_s: float) -> HTTPConnection:
        parts = urlsplit(url)
        if parts.scheme == "https":
            connection: HTTPConnection = HTTPSConnection(
                parts.netloc, timeout=limit_s, context=self._tls
            )
        else:
            connection = HTTPConnection(parts.netloc, timeout=limit_s)
        try:
            connection.connect()
        except UnicodeError as error:
            raise OSError(f"no host has such a name: {error}") from None
        return connection


def _is_open(connection: HTTPConnection) -> bool:
    """A call on a connection that its node has closed would be unknown, though it never arrived."""
    try:
        connection.sock.settimeout(0)
        connection.sock.recv(1)
    except OSError as error:
        return isinstance(error, (BlockingIOError, ssl.SSLWantReadError))
    return False


def pieces(response: HTTPResponse, end: bytes) -> Iterator[bytes]:
    """Only whole ones, each as soon as it has come."""
    unread = bytearray()
    while chunk := response.read1(1 << 16):
        # What came before has been searched, but an end may straddle two chunks.
        searched = max(0, len(unread) - len(end) + 1)
        unread += chunk
        if unread.find(end, searched) >= 0:
            *whole, rest = bytes(unread).split(end)
            unread = bytearray(rest)
            yield from whole
