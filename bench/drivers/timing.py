"""What the Python drivers share: their orders, and their report."""

import json
import random
import sys
import time
from typing import Any

ORDERS: dict[str, Any] = json.loads(sys.argv[-1])
TRADE = {"qty": 2, "price": 10}
SETTLED = {"status": "settled"}


class Run:
    def __init__(self) -> None:
        self._began, self._cpu_s = time.monotonic(), time.process_time()
        self._waits_ms: list[float] = []
        self._counts: list[int] = []

    def goes_on(self) -> bool:
        return bool(time.monotonic() < self._began + ORDERS["seconds"])

    def contract(self) -> str:
        return f"c{random.randrange(ORDERS['contracts'])}"

    def note(self, sent: float, results: list[Any]) -> None:
        if any(result != SETTLED for result in results):
            raise ValueError(f"not all trades settled: {results!r:.300}")
        self._waits_ms.append(1000 * (time.monotonic() - sent))
        self._counts.append(len(results))

    def report(self) -> None:
        spent = {
            "seconds": time.monotonic() - self._began,
            "cpu_s": time.process_time() - self._cpu_s,
        }
        print(json.dumps(spent | {"settled": sum(self._counts), "waits_ms": self._waits_ms}))
