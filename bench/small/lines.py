"""A run as one short line, and back. Nothing here does I/O.

    small-cold-start rate=33805 usual_ms=57 met=false 7a554 iklkk

The last two words have a character for each second: its p99, and how many trades settled in it. Both are rounded
to the worse side. A p99 is a digit while it is at most twice usual, so letters are slow seconds.
"""

import bisect
import json
import string

from small.figures import SLOW, Record

CHARACTERS = string.digits + string.ascii_letters
#: The most times the usual p99 that each character stands for: even steps for digits, and then four to a doubling.
P99_STEPS = [SLOW * nth / 10 for nth in range(1, 11)] + [
    SLOW * 2 ** (nth / 4) for nth in range(1, len(string.ascii_letters) + 1)
]
#: So `k` is one settlement for each request that is offered.
SETTLED_STEPS = 20


def write(run: Record, figures: list[str]) -> str:
    p99s = (bisect.bisect_left(P99_STEPS, it / run["usual_ms"]) for it in run["p99_ms_by_second"])
    settled = (it * SETTLED_STEPS // run["rate"] for it in run["settled_by_second"])
    last = len(CHARACTERS) - 1
    series = ("".join(CHARACTERS[min(int(it), last)] for it in steps) for steps in (p99s, settled))
    named = (f"{name}={json.dumps(run[name])}" for name in figures if name in run)
    return " ".join([run["workload"], *named, *series])


def read(line: str, shared: Record) -> Record:
    """`shared` has the figures that the line may leave out."""
    workload, *words = line.split()
    named = (word.split("=") for word in words if "=" in word)
    run: Record = {**shared, "workload": workload}
    run |= {name: json.loads(value) for name, value in named}
    if series := [word for word in words if "=" not in word]:
        p99s, settled = ([CHARACTERS.index(it) for it in word] for word in series)
        run |= {
            "p99_ms_by_second": [round(P99_STEPS[it] * run["usual_ms"], 1) for it in p99s],
            "settled_by_second": [it * run["rate"] // SETTLED_STEPS for it in settled],
            "slow_seconds": sum(P99_STEPS[it] > SLOW for it in p99s),
            "worst_over_usual": round(P99_STEPS[max(p99s)], 1),
        }
    return run
