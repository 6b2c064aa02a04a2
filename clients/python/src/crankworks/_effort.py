"""All the attempts of one request: whether to make another, and what they come to together."""

import random
import time
from dataclasses import replace

from ._answer import Error, Problem
from ._connections import QUEUED
from ._sends import Sends

# Nodes answer everything within ten seconds by default, so an attempt this old has been lost.
ATTEMPT_LIMIT_S = 15.0
# The same for an answer that takes a replay, for which a node allows itself 30 seconds.
REPLAY_LIMIT_S = 35.0
# A larger body may still have been on its way when an attempt was given up.
SMALL_BODY_BYTES = 16 << 10
# A node that says sooner than this that a call still runs is taken to be full.
FULL_WAIT_S = 2.0
# The refusals that hold for every attempt of a request, whoever made it. A kernel looks the key up
# before it reads the argument, so a request that it had saved would have got its first answer.
REFUSED_ALWAYS = ("bad_json", "bad_argument", "key_conflict")
# The refusals of a cancel that every attempt gets, also one whose answer was lost.
CANCEL_REFUSALS = ("too_late", "already_ended")


class Effort:
    """`key` is None for a request that is no call. Unless it is a command, it is never unknown.

    If it `is_patient`, its time begins again whenever the call is said to be running.
    """

    def __init__(
        self,
        timeout_s: float,
        key: str | None = None,
        *,
        is_saved: bool = False,
        is_command: bool = False,
        is_patient: bool = False,
    ) -> None:
        self._attempt_began = time.monotonic()
        self._deadline = self._attempt_began + timeout_s
        self._timeout_s = timeout_s
        self._is_patient = is_patient
        self._running: Problem | None = None
        self._key = key
        self._may_be_saved = is_saved
        self._has_effect = is_command or key is not None
        self._attempts = 0
        self._is_large = False
        self._limit_s = ATTEMPT_LIMIT_S
        self._sends = None if key is None else Sends.by_key.get(key)
        self._mark = object()
        if self._sends is not None:
            self._sends.unrefused.add(self._mark)

    @property
    def running_request(self) -> str | None:
        """The call's id, once a node has said that it is saved and has not ended."""
        return None if self._running is None else self._running.request

    def carries(self, body: bytes | None) -> None:
        """With a large body, an attempt that has used all its time doubles that of the next."""
        self._is_large = len(body or b"") > SMALL_BODY_BYTES

    def attempt_limit_s(self, takes_a_replay: bool = False) -> float:
        limit_s = REPLAY_LIMIT_S if takes_a_replay else self._limit_s
        return max(0.001, min(limit_s, self._deadline - time.monotonic()))

    def pause_s(self, problem: Problem) -> float:
        """How long to wait before the next attempt. Raises the `Error` if there is to be none."""
        now = time.monotonic()
        self._attempts += 1
        if self._is_large and now - self._attempt_began >= 0.9 * self._limit_s:
            self._limit_s *= 2
        self._may_be_saved |= problem.outcome == "unknown" and self._has_effect
        has_waited = problem.status == 202 and self._key is not None
        if problem.status == 202:
            self._running = problem
        if self._is_patient and (problem.status == 202 or problem is QUEUED):
            self._deadline = now + self._timeout_s
        full_wait_s = min(FULL_WAIT_S, self._timeout_s / 4)
        if has_waited and self._attempt_began + full_wait_s <= now < self._deadline:
            self._attempts, self._attempt_began = 0, now
            return 0.0
        # An election is over sooner than `Retry-After` can say. Overload is what retries prolong.
        # A full node gives new calls a 429, and ends those that wait before their time.
        is_late = has_waited or (problem.status, problem.code) == (504, "timeout")
        is_overload = is_late or problem.status == 429
        first_s, last_s = (0.4, 4.0) if is_overload else (0.008, 1.0)
        longest_s = min(last_s, first_s * 1.5 ** min(self._attempts - 1, 20))
        pause_s = longest_s * random.uniform(0.5, 1.0)
        if problem.will_pass and now + pause_s < self._deadline:
            self._attempt_began = now + pause_s
            return pause_s
        if self._running is not None:
            named = replace(problem, request=self._running.request)
            problem = self._running if problem.will_pass else named
        if problem.outcome in ("failed", "stalled", "revoked") or problem.code in CANCEL_REFUSALS:
            raise Error(problem.outcome, problem, self._key) from None
        # A refusal speaks only for its own attempt.
        if self._sends is not None and not self._may_be_saved:
            self._sends.unrefused.discard(self._mark)
        has_others = self._key is not None if self._sends is None else bool(self._sends.unrefused)
        is_unknown = self._may_be_saved or (has_others and problem.code not in REFUSED_ALWAYS)
        raise Error("unknown" if is_unknown else "refused", problem, self._key) from None
