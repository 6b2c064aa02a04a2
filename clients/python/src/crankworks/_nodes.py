"""Connections to a cluster. One node is used until it disappoints, and then the next."""

import codecs
import os
import random
import ssl
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

import httpx

from ._answer import Problem, Setback, parse, problem_in, unanswered, unsent
from ._probe import CLUSTER, Probes

# A machine that is gone does not even refuse a connection.
CONNECT_LIMIT_S = 3.0
# These come before any byte of the request has left.
UNSENT = (httpx.ConnectError, httpx.ConnectTimeout, httpx.PoolTimeout)


@dataclass(frozen=True)
class Message:
    method: str
    target: str
    headers: dict[bytes, bytes] = field(default_factory=dict)
    body: bytes | None = None
    is_endless: bool = False
    """Whether it may keep its connection for ever, and so must not take one that calls need."""


class Nodes:
    def __init__(
        self, urls: Sequence[str], token: str | None, ca_cert: str | None, timeout_s: float
    ) -> None:
        self._urls = [url.strip().rstrip("/") for url in urls]
        if not urls or not all(url.startswith(("http://", "https://")) for url in self._urls):
            raise ValueError("give the nodes' URLs, as in https://alpha:7401, or set CRANK_URL")
        token = (token or "").lstrip("\ufeff").strip()
        self._bearer = {b"authorization": f"Bearer {token}".encode()} if token else {}
        self._verify = ssl.create_default_context(cadata=_read_pem(ca_cert) if ca_cert else None)
        self._by_process: dict[int, tuple[httpx.Client, httpx.Client]] = {}
        self.current = random.choice(self._urls)
        # A node that falls silent must leave time to try another.
        self._attempt_limit_s = timeout_s / 2 if len(self._urls) > 1 else float("inf")
        self._cluster: str | None = None
        self._has_probed = False
        self._probes = Probes(self._urls)

    def close(self) -> None:
        for client in self._clients():
            client.close()

    def _clients(self) -> tuple[httpx.Client, httpx.Client]:
        """With a pool and without. On its parent's connections, a child would read others' answers."""
        process = os.getpid()
        if process not in self._by_process:
            pool = httpx.Limits(max_connections=128, max_keepalive_connections=128)
            no_pool = httpx.Limits(max_connections=None, max_keepalive_connections=0)
            pooled = httpx.Client(verify=self._verify, limits=pool, trust_env=False)
            endless = httpx.Client(verify=self._verify, limits=no_pool, trust_env=False)
            self._by_process.setdefault(process, (pooled, endless))
        return self._by_process[process]

    @contextmanager
    def attempt(self, message: Message, limit_s: float) -> Iterator[httpx.Response]:
        """One exchange whose status is good. All that goes wrong, also later, is a `Setback`."""
        if not self._has_probed:
            limit_s = self._probe(limit_s)
        self._probes.check()
        if not message.is_endless:
            limit_s = min(limit_s, self._attempt_limit_s)
        url = self.current
        headers = message.headers | (self._bearer if url.startswith("https://") else {})
        if self._cluster is not None:
            headers[CLUSTER.encode()] = self._cluster.encode()
        pooled, endless = self._clients()
        try:
            with (endless if message.is_endless else pooled).stream(
                message.method,
                url + message.target,
                headers=headers,
                content=message.body,
                timeout=httpx.Timeout(limit_s, connect=min(limit_s, CONNECT_LIMIT_S)),
            ) as response:
                self._cluster = self._cluster or response.headers.get(CLUSTER)
                if not response.is_success:
                    raise Setback(problem_in(parse(response.read())))
                yield response
            return
        except httpx.RequestError as error:
            problem = (unsent if isinstance(error, UNSENT) else unanswered)(f"{url}: {error!r}")
        except Setback as setback:
            problem = setback.problem
        self.blame(url, problem)
        raise Setback(problem)

    def _probe(self, limit_s: float) -> float:
        """Learns which cluster the URLs lead to, and returns what is left of the time."""
        deadline = time.monotonic() + limit_s
        answering, cluster = self._probes.wait(self._clients()[0], limit_s)
        if not self._has_probed:
            if self.current not in answering:
                self.current = random.choice(answering)
            self._cluster, self._has_probed = cluster, True
        return max(0.001, deadline - time.monotonic())

    def blame(self, url: str, problem: Problem) -> None:
        """Of many requests that one node lets down, only the first moves the client on."""
        if problem.will_pass and problem.status != 429 and url == self.current:
            self.current = self._urls[(self._urls.index(url) + 1) % len(self._urls)]


def _read_pem(path: str) -> str:
    """Whatever an editor has added: a byte order mark, or comments in any encoding."""
    data = Path(path).expanduser().read_bytes()
    is_utf16 = data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    text = data.decode("utf-16" if is_utf16 else "latin-1").encode("ascii", "ignore").decode()
    # Given nothing, `ssl` would trust the system's authorities instead.
    if "CERTIFICATE-----" not in text:
        raise ValueError(f"{path} has no certificate")
    return text


def pieces(response: httpx.Response, end: bytes) -> Iterator[bytes]:
    """Only whole ones. (`iter_lines` would also cut at a U+2028 inside a string.)"""
    unread = b""
    for chunk in response.iter_bytes():
        *whole, unread = (unread + chunk).split(end)
        yield from whole
