"""What a client may ask of an actor, and how that is written alone and as a line of a batch."""

import json
import os
import time
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any
from urllib.parse import quote

from ._connections import Message
from ._sends import Sends


def new_key() -> str:
    """A UUIDv7. It carries its age, so once it is forgotten it is refused, never applied again."""
    age, chance = f"{time.time_ns() // 1_000_000:012x}", os.urandom(10).hex()
    variant = "89ab"[int(chance[3], 16) % 4]
    return f"{age[:8]}-{age[8:]}-7{chance[:3]}-{variant}{chance[4:7]}-{chance[8:]}"


class _Fresh(str):
    """A key that a `Call` has just made for itself, and that nobody can have sent."""


@dataclass(frozen=True)
class Call:
    """A call, which takes effect at most once however often it is sent.

    Once its `key` has been read, even to print or copy the call, someone else may have sent it.
    """

    type: str
    id: str
    method: str
    args: Any = None
    key: str = field(default_factory=lambda: _Fresh(new_key()))

    def __post_init__(self) -> None:
        key = _member(self, "key")
        if isinstance(key, _Fresh):
            object.__setattr__(self, "key", str(key))
            object.__setattr__(self, "_sends", Sends.begin_with(str(key)))
        # A header would not carry these as they are, and a key that changes is another key.
        if not key or key != key.strip(" ") or not key.isprintable():
            raise ValueError("a key must be printable text with no space at either end")

    # Hidden from type checkers, which would otherwise accept any attribute.
    if not TYPE_CHECKING:

        def __getattribute__(self, name: str) -> Any:
            if name in ("key", "__dict__"):
                Sends.disclose(_member(self, "__dict__").get("key", ""))
            return _member(self, name)

    def __getstate__(self) -> dict[str, Any]:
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
    return _member(request, "key") if isinstance(request, Call) else None


def _member(request: Call | Read, name: str) -> Any:
    """For the client's own use, which discloses no key."""
    return object.__getattribute__(request, name)


def as_message(request: Call | Read, *, until_saved: bool = False) -> Message:
    if isinstance(request, Read):
        args = None if request.args is None else _json(request.args)
        view = path("actors", request.type, request.id, request.view)
        return Message("GET", view + query(args=args, min_batch=request.min_batch))
    key = _member(request, "key")
    # A node takes the quotes off a header, so a key that has its own needs another pair.
    key = _json(key) if key.startswith('"') else key
    headers = {b"idempotency-key": key.encode(), b"content-type": b"application/json"}
    if until_saved:
        headers[b"prefer"] = b"respond-async"
    method = path("actors", request.type, request.id, request.method)
    return Message("POST", method, headers, _json(request.args).encode())


def as_line(request: Call | Read) -> bytes:
    given = _member(request, "__dict__").items()
    names = _member(request, "__dataclass_fields__")
    members = {name: value for name, value in given if value is not None and name in names}
    return _json(members).encode() + b"\n"


def path(*segments: str) -> str:
    # An id of ".." must not be taken for a step up.
    return "/v1/" + "/".join(quote(segment, safe="").replace(".", "%2E") for segment in segments)


def query(**parameters: str | int | None) -> str:
    given = [(name, value) for name, value in parameters.items() if value is not None]
    pairs = [f"{name}={quote(str(value), safe='')}" for name, value in given]
    return "?" + "&".join(pairs) if pairs else ""


_json = json.JSONEncoder(separators=(",", ":"), ensure_ascii=False, allow_nan=False).encode
