"""What a client may ask of an actor, and how that is written alone and as a line of a batch."""

import json
import secrets
import time
import uuid
from dataclasses import dataclass, field, fields
from typing import Any
from urllib.parse import quote

from ._effort import Sends
from ._nodes import Message


def new_key() -> str:
    """A UUIDv7. It carries its age, so once it is forgotten it is refused, never applied again."""
    time_ms = time.time_ns() // 1_000_000
    version, variant = 7 << 76, 2 << 62
    chance = secrets.randbits(12) << 64 | secrets.randbits(62)
    return str(uuid.UUID(int=time_ms << 80 | version | variant | chance))


class _Fresh(str):
    """A key that a `Call` has just made for itself, and that nobody can have sent."""


@dataclass(frozen=True)
class Call:
    """A call, which takes effect at most once however often it is sent."""

    type: str
    id: str
    method: str
    args: Any = None
    key: str = field(default_factory=lambda: _Fresh(new_key()))

    def __post_init__(self) -> None:
        if isinstance(self.key, _Fresh):
            object.__setattr__(self, "key", str(self.key))
            object.__setattr__(self, "_sends", Sends.begin_with(self.key))
        # A header would not carry these as they are, and a key that changes is another key.
        if not self.key or self.key != self.key.strip(" ") or not self.key.isprintable():
            raise ValueError("a key must be printable text with no space at either end")

    def __getstate__(self) -> dict[str, Any]:
        # Whoever gets the copy may send it, and this process would not know.
        if (sends := Sends.by_key.pop(self.key, None)) is not None:
            sends.unrefused.add(object())
        return {name: value for name, value in vars(self).items() if name != "_sends"}


@dataclass(frozen=True)
class Read:
    """A read of a view: linearizable, unless `min_batch` lets any replica that far on answer."""

    type: str
    id: str
    view: str
    args: Any = None
    # Gains an answer from any replica, even one without a majority. Off because the read is then
    # not linearizable. Turn it on when an older state will do. No gain was measured, and there is
    # no journal entry.
    min_batch: int | None = None


def key_of(request: Call | Read) -> str | None:
    return request.key if isinstance(request, Call) else None


def as_message(request: Call | Read, *, until_saved: bool = False) -> Message:
    if isinstance(request, Read):
        args = None if request.args is None else _json(request.args)
        view = path("actors", request.type, request.id, request.view)
        return Message("GET", view + query(args=args, min_batch=request.min_batch))
    headers = {b"idempotency-key": request.key.encode(), b"content-type": b"application/json"}
    if until_saved:
        headers[b"prefer"] = b"respond-async"
    method = path("actors", request.type, request.id, request.method)
    return Message("POST", method, headers, _json(request.args).encode())


def as_line(request: Call | Read) -> bytes:
    given = {it.name: getattr(request, it.name) for it in fields(request)}
    members = {name: value for name, value in given.items() if value is not None}
    return _json(members).encode() + b"\n"


def path(*segments: str) -> str:
    # An id of ".." must not be taken for a step up.
    return "/v1/" + "/".join(quote(segment, safe="").replace(".", "%2E") for segment in segments)


def query(**parameters: str | int | None) -> str:
    given = [(name, value) for name, value in parameters.items() if value is not None]
    pairs = [f"{name}={quote(str(value), safe='')}" for name, value in given]
    return "?" + "&".join(pairs) if pairs else ""


def _json(value: Any) -> str:
    return json.dumps(value, separators=(",", ":"), ensure_ascii=False, allow_nan=False)
