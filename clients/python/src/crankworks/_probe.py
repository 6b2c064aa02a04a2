"""Asks addresses whether they answer, and for which cluster, before any request is sent."""

import queue
import threading
import time
from collections.abc import Sequence

import httpx

from ._answer import Problem, Setback, unsent

# Every response names its cluster in this header. A node refuses a request that names another.
CLUSTER = "crank-cluster"
# Once one address has answered, the others have this much longer.
STRAGGLER_LIMIT_S = 0.25


def probe_all(
    client: httpx.Client, urls: Sequence[str], limit_s: float
) -> tuple[list[str], str | None]:
    """The URLs that answer, and their cluster's id. Raises if none does, or if they disagree."""
    if client.is_closed:
        raise RuntimeError("the client is closed")
    results: queue.SimpleQueue[tuple[str, Problem | str | None]] = queue.SimpleQueue()

    def ask(url: str) -> None:
        results.put((url, _probe(client, url, limit_s)))

    for url in urls:
        # As a daemon, or a silent address would hold up the program's exit.
        threading.Thread(target=ask, args=[url], daemon=True).start()
    clusters: dict[str, str | None] = {}
    failure = unsent(f"there is no answer from {', '.join(urls)}")
    deadline = time.monotonic() + limit_s
    for _ in urls:
        try:
            url, result = results.get(timeout=max(0, deadline - time.monotonic()))
        except queue.Empty:
            break
        if isinstance(result, Problem):
            failure = result
        else:
            clusters[url] = result
            deadline = min(deadline, time.monotonic() + STRAGGLER_LIMIT_S)
    if not clusters:
        raise Setback(failure)
    named = {cluster: url for url, cluster in clusters.items() if cluster is not None}
    if len(named) > 1:
        detail = " and ".join(named.values()) + " are different clusters; give addresses of one"
        raise Setback(Problem(status=409, code="mixed_clusters", outcome="refused", detail=detail))
    # One that names no cluster may be waiting to join.
    ours = next(iter(named), None)
    return [url for url, cluster in clusters.items() if cluster == ours], ours


def _probe(client: httpx.Client, url: str, limit_s: float) -> Problem | str | None:
    try:
        response = client.get(url + "/healthz", timeout=limit_s)
    except (httpx.RequestError, httpx.InvalidURL) as error:
        return unsent(f"{url}: {error!r}")
    # A proxy may keep `/healthz` to itself, and says 5xx if it has no node.
    if response.is_server_error:
        return unsent(f"{url} answers with status {response.status_code}")
    cluster: str | None = response.headers.get(CLUSTER)
    return cluster
