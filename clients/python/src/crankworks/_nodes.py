"""The nodes of a cluster. One node is used until it disappoints, and then the next."""

import codecs
import random
import ssl
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from http.client import HTTPResponse
from pathlib import Path

from ._answer import Problem, Setback, parse, problem_in, too_large
from ._connections import QUEUED, Connections, Message
from ._probe import CLUSTER, Probes, has_passed_a_proxy

# For how long a node may keep a call waiting, while the client is short of connections.
CROWDED_WAIT_S = 2.0
# How often a client that has left its own site asks whether that serves again.
RETURN_INTERVAL_S = 5.0


class Nodes:
    def __init__(
        self, urls: Sequence[str], token: str | None, ca_cert: str | None, timeout_s: float
    ) -> None:
        self._urls = list(dict.fromkeys(url.strip().rstrip("/") for url in urls))
        if not urls or not all(url.startswith(("http://", "https://")) for url in self._urls):
            raise ValueError("give the nodes' URLs, as in https://alpha:7401, or set CRANK_URL")
        token = (token or "").lstrip("\ufeff").strip()
        if not (token.isascii() and token.isprintable()):
            raise ValueError("a token is one line of ASCII")
        self._bearer = {b"authorization": f"Bearer {token}".encode()} if token else {}
        tls = ssl.create_default_context(cadata=_read_pem(ca_cert) if ca_cert else None)
        self._connections = Connections(tls)
        self.current = random.choice(self._urls)
        # A node that falls silent must leave time to try another.
        self._attempt_limit_s = timeout_s / 2 if len(self._urls) > 1 else float("inf")
        self._cluster: str | None = None
        self._has_probed = False
        self._near = self._urls
        self._first: list[str] = []
        self._next_return_at = 0.0
        self._probes = Probes(self._urls, self._connections)

    def close(self) -> None:
        self._connections.close()

    @property
    def is_crowded(self) -> bool:
        return self._connections.is_crowded

    @contextmanager
    def attempt(self, message: Message, limit_s: float) -> Iterator[HTTPResponse]:
        """One exchange whose status is good. All that goes wrong, also later, is a `Setback`."""
        self._connections.check_open()
        if not self._has_probed:
            limit_s = self._probe(limit_s)
        self._probes.check()
        if time.monotonic() >= self._next_return_at and (nearer := self._nearer()):
            self._next_return_at = time.monotonic() + RETURN_INTERVAL_S
            for url in nearer:
                threading.Thread(target=self._return_to, args=[url], daemon=True).start()
        if not message.is_endless:
            limit_s = min(limit_s, self._attempt_limit_s)
        # The node is chosen only then, since those who had the turns may have found one silent.
        with (
            self._connections.turn(message, limit_s),
            self._exchange(self.current, message, limit_s) as response,
        ):
            yield response

    @contextmanager
    def _exchange(self, url: str, message: Message, limit_s: float) -> Iterator[HTTPResponse]:
        headers = dict(self._bearer) if url.startswith("https://") else {}
        if message.method == "POST" and b"prefer" not in message.headers:
            # So a call that outlasts this attempt is still named.
            wait_s = min(0.8 * limit_s, CROWDED_WAIT_S if self.is_crowded else limit_s)
            headers[b"prefer"] = b"wait=%.3f" % wait_s
        if self._cluster is not None:
            headers[CLUSTER.encode()] = self._cluster.encode()
        try:
            with self._connections.exchange(url, message, headers, limit_s) as response:
                self._cluster = self._cluster or response.getheader(CLUSTER)
                self._probes.silent.discard(url)
                if response.status in range(200, 300):
                    yield response
                    return
                body = response.read()
            if response.status in (413, 414, 431) and b'"outcome"' not in body:
                raise Setback(too_large(response.status))
            raise Setback(problem_in(parse(body), has_passed_a_proxy(response)))
        except Setback as setback:
            self.blame(url, setback.problem)
            raise

    def _probe(self, limit_s: float) -> float:
        """Learns which cluster the URLs lead to, and returns what is left of the time."""
        deadline = time.monotonic() + limit_s
        answering, cluster = self._probes.wait(limit_s)
        if not self._has_probed:
            near = self._probes.near(answering)
            if self.current not in near:
                self.current = random.choice(near)
            # The other sites get their turns only after this one's nodes.
            if len(near) < len(answering):
                self._near = near
                self._urls = sorted(self._urls, key=lambda it: (it != self.current, it not in near))
            self._first = self._probes.given_before(answering)
            self._cluster, self._has_probed = cluster, True
        return max(0.001, deadline - time.monotonic())

    def _nearer(self) -> list[str]:
        """The addresses that it would rather use than the current one."""
        if self.current in self._first:
            return []
        return self._first if self.current in self._near else self._first + self._near

    def _return_to(self, url: str) -> None:
        if self._probes.serves(url, self._cluster) and url in self._nearer():
            self._probes.silent.discard(url)
            self.current = url

    def blame(self, url: str, problem: Problem) -> None:
        """Of many requests that one node lets down, only the first moves the client on."""
        # Every node would say the same of a paused vat.
        is_blameless = problem.status in (202, 429) or problem.code == "paused" or problem is QUEUED
        if is_blameless or not problem.will_pass or url != self.current or not self._has_probed:
            return
        if problem.status == 0:
            self._probes.silent.add(url)
        self._next_return_at = time.monotonic() + RETURN_INTERVAL_S
        place = self._urls.index(url) + 1
        turns = self._urls[place:] + self._urls[:place]
        self.current = next((it for it in turns if it not in self._probes.silent), turns[0])
        for other in turns[:-1]:
            if other in self._probes.silent:
                self._probes.ask_again(other)


def _read_pem(path: str) -> str:
    """Whatever an editor has added: a byte order mark, or comments in any encoding."""
    data = Path(path).expanduser().read_bytes()
    is_utf16 = data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    text = data.decode("utf-16" if is_utf16 else "latin-1").encode("ascii", "ignore").decode()
    # Given nothing, `ssl` would trust the system's authorities instead.
    if "CERTIFICATE-----" not in text:
        raise ValueError(f"{path} has no certificate")
    return text
