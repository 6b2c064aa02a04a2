"""What comes back: a result and where in the history it was given, or the reason for none."""

import json
from dataclasses import dataclass
from typing import Any, Literal, TypedDict, TypeVar, get_args

from ._sends import Sends

Outcome = Literal["refused", "failed", "stalled", "revoked", "unknown"]
T = TypeVar("T")
# Besides 429 and 503, the refusals that a copy of a request can get just after another was admitted.
REFUSED_NOW = ("wrong_cluster", "token_expired", "token_revoked")


@dataclass(frozen=True, kw_only=True)
class Receipt:
    """A place in a kernel's history. A call's also names the request and the batch's hash."""

    kernel: int
    batch: int
    request: str | None = None
    hash: str | None = None


class KernelBatch(TypedDict):
    """One batch of one kernel."""

    kernel: int
    batch: int


@dataclass(frozen=True, kw_only=True)
class Answer(Receipt):
    """A call or read that succeeded."""

    result: Any
    result_cbor: str | None = None
    """The result's bytes in hex, if JSON cannot hold it."""
    batches: list[KernelBatch] | None = None
    """Only for a read of a split actor: the batch that it reflects of each kernel that was read."""


@dataclass(frozen=True, kw_only=True)
class Problem:
    """What one attempt was told. `status` is 0 if no node said anything."""

    status: int
    code: str
    outcome: Outcome
    detail: str
    request: str | None = None
    kernel: int | None = None
    batch: int | None = None
    hash: str | None = None
    compensated: bool = False
    """With `failed`: a workflow's own undos took its effects back, which no node can check."""

    @property
    def will_pass(self) -> bool:
        """Whether another attempt may fare better."""
        is_misdirected = self.code == "wrong_cluster"
        is_unknown = self.outcome == "unknown" and self.status != 401
        return is_unknown or self.status in (0, 429, 503) or is_misdirected


class Error(Exception):
    """A request that ended without a result. Decide by `outcome`, which counts all its attempts.

    `refused` had no effect. `failed` left only what its code chose to keep, and if it is
    `problem.compensated`, whatever its own undos forgot. `stalled` waits for an operator. `revoked`
    was confirmed once, and a forced recovery took it back. `unknown` may have taken effect: send it
    again with `key` to find out. `problem` is what the last attempt was told.
    `request` names a call that is known to be saved.
    """

    def __init__(self, outcome: Outcome, problem: Problem, key: str | None = None) -> None:
        super().__init__(outcome, problem)
        self.outcome: Outcome = outcome
        self.problem = problem
        self.code = problem.code
        self.request = problem.request
        self._key = key

    @property
    def key(self) -> str | None:
        """A call's key."""
        if self._key is not None:
            Sends.disclose(self._key)
        return self._key

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self.outcome, self.problem, self.key), vars(self)

    def __str__(self) -> str:
        return f"{self.outcome} ({self.code}): {self.problem.detail}"


class Setback(Exception):
    """Ends one attempt. Only an `Effort` may say what that means for the request."""

    def __init__(self, problem: Problem) -> None:
        self.problem = problem


def unsent(detail: str) -> Problem:
    return Problem(status=0, code="unreachable", outcome="refused", detail=detail)


def unanswered(detail: str) -> Problem:
    return Problem(status=0, code="unanswered", outcome="unknown", detail=detail)


def too_large(status: int) -> Problem:
    """What a 413, 414 or 431 with no words of a node's means. No other node would take it either."""
    detail = "the request is too long for the node, or for a proxy before it"
    return Problem(status=status, code="too_large", outcome="refused", detail=detail)


def running(request: str) -> Problem:
    detail = f"request {request} is saved, and has not ended"
    return Problem(status=202, code="running", outcome="unknown", detail=detail, request=request)


def answer_in(members: dict[str, Any]) -> Answer:
    if "result" not in members and "request" in members:
        raise Setback(running(members["request"]))
    return build(Answer, members)


def parse(body: bytes) -> dict[str, Any]:
    try:
        members = json.loads(body)
    except ValueError:
        members = None
    if not isinstance(members, dict):
        raise Setback(unanswered(f"this is no answer of a node's: {body[:200]!r}"))
    return members


def build(kind: type[T], members: dict[str, Any]) -> T:
    """Members that a later release adds are passed over."""
    names = kind.__dataclass_fields__  # type: ignore[attr-defined]
    try:
        return kind(**{name: members[name] for name in names if name in members})
    except TypeError:
        raise Setback(unanswered(f"this is no {kind.__name__}: {members!r:.200}")) from None


def problem_in(members: dict[str, Any], is_proxied: bool = False) -> Problem:
    """An error that names no outcome is a proxy's, which cannot know what the node did."""
    if members.get("status") == 202 and "request" in members:
        return running(members["request"])
    if members.get("outcome") not in get_args(Outcome):
        return unanswered(f"an error that is not a node's: {members!r:.200}")
    if is_proxied and (members.get("status") in (429, 503) or members.get("code") in REFUSED_NOW):
        # The proxy may have sent the request to another node first. This speaks only for one copy.
        members = members | {"outcome": "unknown"}
    return build(Problem, members)
