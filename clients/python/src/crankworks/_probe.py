"""Asks addresses whether they answer, and for which cluster, before any request is sent."""

import os
import threading
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from http.client import HTTPResponse

from ._answer import Problem, Setback, unsent
from ._connections import Connections, Message

# Every response names its cluster in this header. A node refuses a request that names another.
CLUSTER = "crank-cluster"
# Once one address has answered, the others are awaited this much longer, since one may lead to the
# cluster that is meant.
STRAGGLER_LIMIT_S = 5.0
# The same once most of them have.
MINORITY_LIMIT_S = 1.0
# A probe outlives the request that began it, whose own limit may be too short for one.
PROBE_LIMIT_S = 30.0
HEALTH = Message("GET", "/healthz", is_endless=True)
READINESS = Message("GET", "/readyz", is_endless=True)


@dataclass
class Running:
    """The probes of one process. A child has neither its parent's threads nor its lock."""

    urls: set[str] = field(default_factory=set)
    changed: threading.Condition = field(default_factory=threading.Condition)


class Probes:
    """What the addresses have said so far."""

    def __init__(self, urls: Sequence[str], connections: Connections) -> None:
        self._urls, self._connections = urls, connections
        self._running: dict[int, Running] = {}
        self._clusters: dict[str, str | None] = {}
        self._sites: dict[str, str | None] = {}
        self._first_answer_at = float("inf")
        self._failure: Problem | None = None
        self._mixed: Problem | None = None
        self.silent: set[str] = set()
        """The addresses that have not answered since they last failed to."""

    def ask_again(self, url: str) -> None:
        """Finds out, in the background, whether a silent address has come back."""
        running = self._running.setdefault(os.getpid(), Running())
        with running.changed:
            if url not in running.urls:
                self._start(url, running)

    def check(self) -> None:
        """Raises once two addresses have named different clusters, however late the second was."""
        if self._mixed is not None:
            raise Setback(self._mixed)

    def wait(self, limit_s: float) -> tuple[list[str], str | None]:
        """The URLs that answer, and their cluster's id. Raises if none does, or if they disagree."""
        deadline = time.monotonic() + limit_s
        running = self._running.setdefault(os.getpid(), Running())
        with running.changed:
            for url in set(self._urls) - running.urls - self._clusters.keys():
                self._start(url, running, is_first=True)
            while running.urls and (now := time.monotonic()) < self._decided_at(limit_s):
                if now >= deadline:
                    raise Setback(unsent(f"there is no answer from {', '.join(running.urls)}"))
                running.changed.wait(min(deadline, self._decided_at(limit_s)) - now)
            self.check()
            if not self._clusters:
                raise Setback(self._failure or unsent("no address answers"))
            # One that names no cluster may be waiting to join.
            ours = next(filter(None, self._clusters.values()), None)
            return [url for url, cluster in self._clusters.items() if cluster == ours], ours

    def near(self, urls: Sequence[str]) -> list[str]:
        """Those of them in the site of the one that was given first. All, if that names none."""
        own = self._sites.get(min(urls, key=self._urls.index))
        return [url for url in urls if self._sites.get(url) == own] if own else list(urls)

    def given_before(self, urls: Sequence[str]) -> list[str]:
        """The addresses before all of these, which may be all of the client's own site."""
        first = min(map(self._urls.index, urls))
        return list(self._urls[:first]) if self._sites.get(self._urls[first]) else []

    def serves(self, url: str, cluster: str | None) -> bool:
        """Asks an address whether it is a node of this cluster that is ready."""
        result = _probe(self._connections, url, READINESS)
        return not isinstance(result, Problem) and result[0] == cluster

    def _decided_at(self, limit_s: float) -> float:
        have_most = 2 * len(self._clusters) > len(self._urls)
        wait_s = MINORITY_LIMIT_S if have_most else STRAGGLER_LIMIT_S
        return self._first_answer_at + min(wait_s, limit_s / 2)

    def _start(self, url: str, running: Running, *, is_first: bool = False) -> None:
        running.urls.add(url)
        self.silent.add(url)
        # As a daemon, or a silent address would hold up the program's exit.
        threading.Thread(target=self._ask, args=[url, running, is_first], daemon=True).start()

    def _ask(self, url: str, running: Running, is_first: bool) -> None:
        result = _probe(self._connections, url, HEALTH)
        with running.changed:
            running.urls.remove(url)
            running.changed.notify_all()
            if isinstance(result, Problem):
                self._failure = result
                return
            self.silent.discard(url)
            if not is_first:
                return
            self._clusters[url], self._sites[url] = result
            self._first_answer_at = min(self._first_answer_at, time.monotonic())
            named = {cluster: url for url, cluster in self._clusters.items() if cluster}
            if len(named) > 1:
                both = " and ".join(named.values())
                detail = f"{both} are different clusters; give addresses of one"
                code = "mixed_clusters"
                self._mixed = Problem(status=409, code=code, outcome="refused", detail=detail)


def _probe(
    connections: Connections, url: str, question: Message
) -> Problem | tuple[str | None, str | None]:
    """The cluster and the site that an address leads to."""
    try:
        with connections.exchange(url, question, {}, PROBE_LIMIT_S) as response:
            response.read()
    except Setback as setback:
        # However the probe ended, the caller's own request has not been sent.
        return unsent(setback.problem.detail)
    # A proxy may keep `/healthz` to itself, and says 5xx if it has no node.
    if response.status >= 500:
        return unsent(f"{url} answers with status {response.status}")
    return response.getheader(CLUSTER), response.getheader("crank-site")


def has_passed_a_proxy(response: HTTPResponse) -> bool:
    """A node sends a `Connection` option with each error and batch, and proxies remove that."""
    return "crank-direct" not in response.getheader("connection", "")
