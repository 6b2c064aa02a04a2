"""The scribes' record, indexed: each request with its answers, and the steps that it took."""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from typing import Any

from .lockers import Event

#: A scribe, and one of its two books.
Book = tuple[str, str]
LASTING = (200, 410, 422, 500)


@dataclass(frozen=True)
class Step:
    """A visit, with how long its book was before it, and the time if it read that."""

    book: Book
    word: str
    writes: bool
    place: int
    time: int | None


def kept_visits(visit: Event, caller: str | None = None) -> Iterator[tuple[str | None, Event]]:
    """Those that neither failed nor rolled back, in program order, each after its caller's name."""
    if visit["end"] != "returns":
        return
    if visit["notice"]:
        yield caller, visit["notice"]
    if visit["order"] != "first":
        yield caller, visit
    for call in visit["calls"]:
        yield from kept_visits(call, visit["to"])
    if visit["order"] == "first":
        yield caller, visit


def gist(answer: Event) -> tuple[Any, ...]:
    return answer["status"], answer["body"].get("result"), answer["body"].get("request")


class Transaction:
    """Every attempt with one key. The last answer, which is from after the faults, counts."""

    def __init__(self, deeds: list[Event], recovery: Event | None) -> None:
        answers = [each for each in deeds if each["status"] in LASTING] or deeds
        self.visit, self.first, self.last = deeds[0]["args"], answers[0], answers[-1]
        self.name, self.start = self.visit["word"], deeds[0]["start"]
        self.visits = list(kept_visits(self.visit)) if self.last["status"] == 200 else []
        self.sequel: Any = self.visit["sequel"] if self.visits else None
        self.is_lost = recovery is not None and self._is_lost_in(recovery)
        stands = not self.is_lost and gist(self.first) == gist(self.last)
        self.end = (self.first if stands else self.last)["end"]

    def _is_lost_in(self, recovery: Event) -> bool:
        body, kernels = self.first["body"], recovery["report"]["kernels"]
        may_be = recovery["start"] < self.first["end"] and self.start < recovery["at"]
        survives = {each["kernel"]: each["batch"] for each in kernels}
        return bool(may_be and "batch" in body and body["batch"] > survives[body["kernel"]])

    def __str__(self) -> str:
        return f"{self.name} ({self.last['status']} {self.last['body']})"


class Scribes:
    """It is empty if the story ended before the books were read, which `recovers` reports."""

    def __init__(self, history: Any) -> None:
        self.recovery: Event | None = next(iter(history.of["recovery"]), None)
        self.entries: list[Event] = [it for each in history.of["books"] for it in each["entries"]]
        self.entry_of = {entry["word"]: entry for entry in self.entries}
        by_key: dict[str, list[Event]] = {}
        for deed in history.of["deed"] if self.entries else []:
            by_key.setdefault(deed["key"], []).append(deed)
        self.transactions = [Transaction(deeds, self.recovery) for deeds in by_key.values()]

    @cached_property
    def books(self) -> dict[Book, list[Event]]:
        books: dict[Book, list[Event]] = {}
        for entry in self.entries:
            books.setdefault((entry["scribe"], entry["book"]), []).append(entry)
        return books

    def step(self, visit: Event, notes: list[Event]) -> Step | None:
        """A message answers nobody, so only its entry tells of it."""
        word = visit["word"]
        note = next((each for each in notes if each["word"] == word), self.entry_of.get(word))
        if note is None:
            return None
        book = visit["to"], visit["book"]
        return Step(book, word, visit["writes"], note["place"], note["time"])

    def steps(self, transaction: Transaction) -> list[Step]:
        notes = transaction.last["body"].get("result", [])
        return [step for _, visit in transaction.visits if (step := self.step(visit, notes))]

    def sequel(self, transaction: Transaction) -> Step | None:
        return self.step(transaction.sequel, []) if transaction.sequel else None
