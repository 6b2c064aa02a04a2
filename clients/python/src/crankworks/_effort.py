"""All the attempts of one request: whether to make another, and what they come to together."""

import random
import time

from ._answer import Error, Problem
from ._sends import Sends

# Nodes answer everything within ten seconds by default, so an attempt this old has been lost.
ATTEMPT_LIMIT_S = 15.0
# The refusals that hold for every attempt of a request, whoever made it. A kernel looks the key up
# before it reads the argument, so a request that it had saved would have got its first answer.
REFUSED_ALWAYS = ("bad_json", "bad_argument", "key_conflict")
# The refusals of a cancel that every attempt gets, also one whose answer was lost.
CANCEL_REFUSALS = ("too_late", "already_ended")


class Effort:
    """`key` is None for a request that is no call. Unless it is a command, it is never unknown."""

    def __init__(
        self,
        timeout_s: float,
        key: str | None = None,
        *,
        is_saved: bool = False,
        is_command: bool = False,
    ) -> None:
        self._deadline = time.monotonic() + timeout_s
        self._key = key
        self._may_be_saved = is_saved
        self._has_effect = is_command or key is not None
        self._attempts = 0
        self._sends = None if key is None else Sends.by_key.get(key)
        self._mark = object()
        if self._sends is not None:
            self._sends.unrefused.add(self._mark)

    def attempt_limit_s(self) -> float:
        return max(0.001, min(ATTEMPT_LIMIT_S, self._deadline - time.monotonic()))

    def pause_s(self, problem: Problem) -> float:
        """How long to wait before the next attempt. Raises the `Error` if there is to be none."""
        self._attempts += 1
        self._may_be_saved |= problem.outcome == "unknown" and self._has_effect
        # An election is over sooner than `Retry-After` can say. Overload is what retries prolong.
        # A full node gives new calls a 429, and those that wait an early timeout.
        is_overload = problem.status == 429 or (problem.status, problem.code) == (504, "timeout")
        first_s, last_s = (0.4, 4.0) if is_overload else (0.008, 1.0)
        longest_s = min(last_s, first_s * 1.5 ** min(self._attempts - 1, 20))
        pause_s = longest_s * random.uniform(0.5, 1.0)
        if problem.will_pass and time.monotonic() + pause_s < self._deadline:
            return pause_s
        if problem.outcome in ("failed", "stalled") or problem.code in CANCEL_REFUSALS:
            raise Error(problem.outcome, problem, self._key) from None
        # A refusal speaks only for its own attempt.
        if self._sends is not None and not self._may_be_saved:
            self._sends.unrefused.discard(self._mark)
        has_others = self._key is not None if self._sends is None else bool(self._sends.unrefused)
        is_unknown = self._may_be_saved or (has_others and problem.code not in REFUSED_ALWAYS)
        raise Error("unknown" if is_unknown else "refused", problem, self._key) from None
