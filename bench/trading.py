"""What workloads share: a market's settings, and its waits over spans of time."""

import statistics
from collections import namedtuple

from rig import RigError, flags

Workload = namedtuple("Workload", "about run settings key_figures")

CLUSTER = {"nodes": 3, "kernels": 12, "replicas": 3, "seed": None}
MARKET = CLUSTER | {
    "firms": 30_000,
    "contracts": 200_000,
    "skew": "uniform",
    "ids": "beside",
    "funding": "plenty",
    "reads": "even",
    "rate": 0,
    "in_flight": None,
    "warmup": 3,
    "seconds": 15,
    "settle_only": False,
}
WIDE = MARKET | {"kernels": 64, "contracts": 500_000, "skew": "clearing", "in_flight": 8_192}
PEAK = MARKET | {"kernels": 64, "contracts": 2_000_000, "skew": "clearing", "rate": 150_000}


def load_options(settings):
    options = flags(settings, "firms", "contracts", "skew", "ids", "funding", "rate", "warmup", "seconds", "seed")
    options += flags(settings, "in_flight") if settings["in_flight"] else []
    return ["load", *options] + (["--settle-only"] if settings["settle_only"] else flags(settings, "reads"))


def small_market(seconds, rate, seed, contracts_on, firms_on):
    """The options for a few firms that only settle, kept to some kernels."""
    size = {"firms": 200, "contracts": 2_000, "warmup": 2, "settle_only": True}
    options = load_options(MARKET | size | {"seconds": seconds, "rate": rate, "seed": seed})
    listed = lambda kernels: ",".join(map(str, kernels))
    return options + ["--contracts-on", listed(contracts_on), "--firms-on", listed(firms_on)]


class Span:
    """The measured seconds of a report whose middles lie between two moments."""

    def __init__(self, report, start=0, end=float("inf")):
        middle = lambda index: report["started_at_ms"] / 1000 + index + 0.5
        self.seconds = [one for index, one in enumerate(report["seconds"]) if start <= middle(index) < end]
        if not self.seconds:
            raise RigError("a phase of the run has no measured second: give more --seconds")
        self.p99s_ms = self.each("p99_ms")
        self.usual_p99_ms, self.worst_p99_ms = round(statistics.median(self.p99s_ms), 2), max(self.p99s_ms)
        self.longest_wait_ms, self.retries = max(self.each("max_ms")), sum(self.each("retries"))

    def each(self, figure):
        return [second[figure] for second in self.seconds]


def is_unnoticed(p99_ms, quiet_p99_ms):
    """The mark for traffic that should not feel something: at most twice its quiet p99, or 5 ms more."""
    return p99_ms <= max(2 * quiet_p99_ms, quiet_p99_ms + 5)


def verdict(*reports):
    return {
        "ok": all(report["ok"] for report in reports),
        "findings": [finding for report in reports for finding in report.get("findings", [])],
    }
