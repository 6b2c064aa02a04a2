"""The scribes' clients: random transactions, reads, and the closing of the books."""

import contextlib
import itertools
import json
from collections.abc import Iterator
from typing import Any
from urllib.parse import quote

from ..lockers.desk import Desk, Event, side_by_side
from ..market import fresh_key

CLIENTS, READERS = 8, 2
DELAY_MS_MAX = 500


class Work:
    def __init__(self, desk: Desk, scribes_a_kernel: int) -> None:
        self.desk, self._sent = desk, list[Event]()
        #: By kernel.
        self.homes = [
            [desk.name_on("scribe", kernel) for _ in range(scribes_a_kernel)]
            for kernel in desk.cluster.kernels
        ]
        self._scribes = list(itertools.chain(*self.homes))

    def write(self, to: str, **changes: Any) -> Event:
        """A visit that adds a word to a book, and does nothing else."""
        own = {"to": to, "word": self.desk.name("w"), "book": "field", "end": "returns"}
        others: Event = {"calls": [], "order": "last", "notice": None, "sequel": None}
        return own | {"writes": True, "reads_time": False, "delay_ms": 0} | others | changes

    def _visit(self, depth: int, time_share: float) -> Event:
        chance = self.desk.chance
        calls = [self._visit(depth - 1, time_share) for _ in range(chance.randint(0, depth))]
        visit = self.write(
            chance.choice(self._scribes),
            book=chance.choice(["field", "row"]),
            writes=chance.random() < 0.6,
            reads_time=chance.random() < time_share,
            calls=calls,
            order=chance.choice(["first", "last", "joined"]),
            end=chance.choices(["returns", "fails", "rolls back"], [18, 1, 1])[0],
        )
        for call in calls:
            may_follow = visit["order"] != "joined" and call["to"] != visit["to"]
            if may_follow and call["end"] == "returns" and chance.random() < 0.2:
                call["notice"] = self.write(call["to"], book=call["book"])
        return visit

    def _transaction(self) -> Event:
        chance = self.desk.chance
        visit = self._visit(2, time_share=chance.choice([0, 0.7]))
        if chance.random() < 0.15:
            visit["sequel"] = self.write(chance.choice(self._scribes), reads_time=True)
        elif chance.random() < 0.15:
            timer = self.write(visit["to"], delay_ms=chance.randint(1, DELAY_MS_MAX))
            visit |= {"reads_time": True, "sequel": timer | {"reads_time": True}}
        return visit

    def send(self, visit: Event | None = None) -> Event:
        visit = visit or self._transaction()
        self._sent.append(deed := self.desk.call(f"scribe/{visit['to']}", "visit", visit))
        return deed

    def try_at(self, node: int, kernel: int, is_barred: bool = False) -> bool:
        """One attempt at a new write, which `is_barred` if that node has no right to confirm it."""
        visit, key = self.write(self.homes[kernel][0]), fresh_key()
        actor, headers = f"scribe/{visit['to']}", {"Idempotency-Key": key}
        path = f"/v1/actors/{actor}/visit"
        seen = self.desk.client.exchange(node, "POST", path, json.dumps(visit), headers)
        deed = {"actor": actor, "name": "visit", "args": visit, "key": key, "barred": is_barred}
        self._sent.append(self.desk.record.add("deed", **deed, **seen))
        return bool(seen["status"] == 200)

    def _look(self) -> None:
        scribe = self.desk.chance.choice(self._scribes)
        seen = self.desk.ask("GET", f"/v1/actors/scribe/{scribe}/lengths")
        self.desk.record.add("lengths", scribe=scribe, **seen)

    @contextlib.contextmanager
    def going_on(self) -> Iterator[None]:
        with self.desk.meanwhile(*[self.send] * CLIENTS, *[self._look] * READERS):
            yield

    def _entries(self, scribe: str) -> Iterator[Event]:
        path, start = f"/v1/actors/scribe/{scribe}/page?args=", ""
        while page := self.desk.ask("GET", path + quote(json.dumps(start)))["body"]["result"]:
            yield from (note | {"scribe": scribe, "book": key.split("/")[0]} for key, note in page)
            start = page[-1][0] + "+"

    def _books(self) -> list[Event]:
        return [entry for scribe in self._scribes for entry in self._entries(scribe)]

    def close(self) -> None:
        """Sends every request again, waits for the sequels of those that stand, and reads all."""
        due = set()

        def repeat(deed: Event) -> None:
            status, visit = self.desk.repeat(deed)["status"], deed["args"]
            if status == 200 and visit["end"] == "returns" and visit["sequel"]:
                due.add(visit["sequel"]["word"])

        def missing() -> list[str]:
            return sorted(due - {entry["word"] for entry in self._books()})

        side_by_side(repeat, self._sent)
        record = self.desk.record
        record.wait("transactions", "messages and timers arrive", lambda: not missing(), missing)
        record.add("books", entries=self._books())
