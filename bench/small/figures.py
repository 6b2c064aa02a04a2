"""From the seconds of a run to its figures, and from several runs to their worst. Nothing here does I/O."""

import statistics
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

#: Settings, the generator's report, or figures: each is a JSON object.
Record = dict[str, Any]

#: A second is slow if its p99 is over so many times the usual one.
SLOW = 2
#: Of these figures less is worse. Of all other numbers, more is.
LESS_IS_WORSE = frozenset(
    {"answered_share", "share_of_capacity", "share_of_best", "excess_refused"}
)


class Attempt(NamedTuple):
    """One request that was not repeated. Its status is 0 if it got no answer."""

    status: int
    wait_ms: float


def against_usual(report: Record, usual_ms: float) -> Record:
    """The figures that every workload gives."""
    p99s_ms = by_second(report, "p99_ms")
    return {
        "ok": report["ok"],
        "findings": report["findings"],
        "worst_over_usual": over_usual(p99s_ms, usual_ms),
        "slow_seconds": sum(p99_ms > SLOW * usual_ms for p99_ms in p99s_ms),
        "given_up": report["refused"] + report["unknown"],
        "p99_ms_by_second": p99s_ms,
        "settled_by_second": by_second(report, "settled"),
    }


def by_second(report: Record, figure: str) -> list[float]:
    return [second[figure] for second in report["seconds"]]


def usual_p99_ms(report: Record) -> float:
    return round(statistics.median(by_second(report, "p99_ms")), 2)


def over_usual(p99s_ms: Iterable[float], usual_ms: float) -> float:
    return round(max(p99s_ms) / usual_ms, 2)


def usual_after_s(p99s_ms: Sequence[float], usual_ms: float) -> int | None:
    """When the last slow second ended, or `None` if the run ended with it."""
    last = max(
        (nth for nth, p99_ms in enumerate(p99s_ms, 1) if p99_ms > SLOW * usual_ms), default=0
    )
    return last if last < len(p99s_ms) else None


def without_first_of_each(turn_s: int, seconds: Sequence[float]) -> list[float]:
    return [second for nth, second in enumerate(seconds) if nth % turn_s]


def refusals(attempts: Sequence[Attempt], timeout_ms: float) -> Record:
    """How soon overload was refused, and what share of the attempts had neither a 429 nor a result in time."""
    refused = sorted(wait_ms for status, wait_ms in attempts if status == 429)
    in_time = sum(status in (200, 429) and wait_ms <= timeout_ms for status, wait_ms in attempts)
    return {
        "refusal_p99_ms": round(refused[len(refused) * 99 // 100], 1) if refused else None,
        "unanswered_share": round(1 - in_time / len(attempts), 3),
    }


def lead_lost(samples: Sequence[tuple[float, bool]]) -> Record:
    """From whether a node led at each moment: when it first did not, and how often it led again."""
    leads = [is_leader for _, is_leader in samples]
    return {
        "lead_lost_s": next(
            (round(moment_s, 2) for moment_s, is_leader in samples if not is_leader), None
        ),
        "lead_regained": sum(
            now and not before for before, now in zip(leads, leads[1:], strict=False)
        ),
    }


def within(figure: float | None, limit: float) -> bool:
    return figure is not None and figure <= limit


def worst(runs: Sequence[Record]) -> Record:
    """Each figure at its worst in any run. `None` means never, which is worst of all.

    Series and words are those of the run that had the most slow seconds.
    """
    figures = dict(max(runs, key=lambda run: (run["slow_seconds"], run["worst_over_usual"])))
    for name in figures:
        values = [run[name] for run in runs]
        if name == "findings":
            figures[name] = [finding for findings in values for finding in findings]
        elif None in values:
            figures[name] = None
        elif isinstance(values[0], bool):
            figures[name] = all(values)
        elif isinstance(values[0], int | float):
            figures[name] = min(values) if name in LESS_IS_WORSE else max(values)
    return figures
