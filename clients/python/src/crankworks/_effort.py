"""All the attempts of one request: whether to make another, and what they come to together."""

import random
import time

from ._answer import Error, Problem

# Nodes answer everything within ten seconds by default, so an attempt this old has been lost.
ATTEMPT_LIMIT_S = 15.0


class Effort:
    """`key` is None for a request that changes nothing, and so is never unknown."""

    def __init__(self, timeout_s: float, key: str | None = None, *, is_saved: bool = False) -> None:
        self._deadline = time.monotonic() + timeout_s
        self._key = key
        self._may_be_saved = is_saved
        self._attempts = 0

    def attempt_limit_s(self) -> float:
        return max(0.001, min(ATTEMPT_LIMIT_S, self._deadline - time.monotonic()))

    def pause_s(self, problem: Problem) -> float:
        """How long to wait before the next attempt. Raises the `Error` if there is to be none."""
        self._attempts += 1
        self._may_be_saved |= problem.outcome == "unknown" and self._key is not None
        # An election is over sooner than `Retry-After` can say. Overload is what retries prolong.
        first_s, last_s = (0.4, 4.0) if problem.status == 429 else (0.008, 1.0)
        longest_s = min(last_s, first_s * 1.5 ** min(self._attempts - 1, 20))
        pause_s = longest_s * random.uniform(0.5, 1.0)
        if problem.will_pass and time.monotonic() + pause_s < self._deadline:
            return pause_s
        if problem.outcome in ("failed", "stalled"):
            raise Error(problem.outcome, problem, self._key) from None
        # A refusal speaks only for its own attempt.
        raise Error("unknown" if self._may_be_saved else "refused", problem, self._key) from None
