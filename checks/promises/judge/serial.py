"""Transactions are whole, have one serial order that agrees with real time, and read one time."""

import bisect
import collections
import graphlib
import itertools
from dataclasses import dataclass
from typing import Any

from .lockers import Verdicts
from .transactions import Book, Scribes, Step, Transaction


def _flaw(scribes: Scribes, transaction: Transaction) -> str | None:
    status, body = transaction.last["status"], transaction.last["body"]
    if status == 410 and scribes.recovery:
        return None
    due = (422, "actor_error") if transaction.visit["end"] == "fails" else (200, None)
    if (status, body.get("code")) != due:
        return f"{due} was due"
    notices = [visit["notice"] for _, visit in transaction.visits]
    noted = [visit["word"] for _, visit in transaction.visits if visit not in notices]
    if [note["word"] for note in body.get("result", [])] != noted:
        return f"the notes of {noted} were due"
    written = [visit for _, visit in transaction.visits if visit["writes"]]
    for visit in filter(None, [*written, transaction.sequel]):
        if visit["word"] not in scribes.entry_of:
            return f"{visit['word']} is in no book"
    lengths: dict[Book, int] = {}
    for step in scribes.steps(transaction):
        if lengths.get(step.book, step.place) != step.place:
            return f"{step} does not follow the transaction's last step in that book"
        lengths[step.book] = step.place + step.writes
        entry = {"scribe": step.book[0], "book": step.book[1], "word": step.word}
        entry_due = entry | {"place": step.place, "time": step.time}
        if step.writes and scribes.entry_of[step.word] != entry_due:
            return f"{step} is written as {scribes.entry_of[step.word]}"
    return None


def whole(history: Any) -> Verdicts:
    """The books have just the words that the answers tell of, each once and in its place."""
    scribes, due = Scribes(history), collections.Counter[str]()
    for each in scribes.transactions:
        flaw = _flaw(scribes, each)
        yield flaw and f"{flaw}: {each}"
        due.update(visit["word"] for _, visit in each.visits if visit["writes"])
        due.update([each.sequel["word"]] if each.sequel else [])
    if scribes.entries:
        extra = collections.Counter(entry["word"] for entry in scribes.entries) - due
        yield f"no request that stands has written {list(extra)}" if extra else None


@dataclass(frozen=True)
class Unit:
    """What takes one place in the order: a transaction, its message or timer, or a read."""

    name: str
    steps: list[Step]
    start: float
    end: float


def _units(history: Any, scribes: Scribes) -> list[Unit]:
    units, recovery = [], scribes.recovery
    for each in scribes.transactions:
        units.append(Unit(each.name, scribes.steps(each), each.start, each.end))
        if sequel := scribes.sequel(each):
            units.append(Unit(sequel.word, [sequel], each.start, float("inf")))
    for number, read in enumerate(history.of["lengths"] if units else []):
        # Such a read may have shown batches that are lost.
        if recovery and recovery["start"] < read["end"] and read["start"] < recovery["at"]:
            continue
        lengths = read["body"]["result"].items()
        steps = [Step((read["scribe"], book), "", False, place, None) for book, place in lengths]
        units.append(Unit(f"read {number} of {read['scribe']}", steps, read["start"], read["end"]))
    return units


def _order_messages(graph: graphlib.TopologicalSorter[str], scribes: Scribes) -> None:
    """A message follows its sender, and precedes calls on its path by those that began later."""
    callers = collections.defaultdict(list)
    for each in scribes.transactions:
        for caller, visit in each.visits:
            if caller != visit["to"]:
                callers[caller, visit["to"]].append(each)
    for sender in scribes.transactions:
        if sender.sequel:
            graph.add(sender.sequel["word"], sender.name)
            for later in callers[sender.visit["to"], sender.sequel["to"]]:
                if later.start > sender.end:
                    graph.add(later.name, sender.sequel["word"])


def serial_order(history: Any) -> Verdicts:
    """Each step comes between two writes of its book. With real time, that must make no circle."""
    scribes, graph = Scribes(history), graphlib.TopologicalSorter[str]()
    units = _units(history, scribes)
    author = {(it.book, it.place): unit.name for unit in units for it in unit.steps if it.writes}
    # A chain of moments stands for the edges from each unit to all that began after its end.
    ends = sorted(unit.end for unit in units)
    for earlier, later in itertools.pairwise(dict.fromkeys(ends)):
        graph.add(f"at {later}", f"at {earlier}")
    for unit in units:
        graph.add(f"at {unit.end}", unit.name)
        if before := bisect.bisect_left(ends, unit.start):
            graph.add(unit.name, f"at {ends[before - 1]}")
        for step in unit.steps:
            last, following = (author.get((step.book, step.place + it)) for it in (-1, 0))
            if last not in (None, unit.name):
                graph.add(unit.name, str(last))
            if following not in (None, unit.name):
                graph.add(str(following), unit.name)
            is_known = last or not step.place
            yield None if is_known else f"{unit.name} saw a write that nobody made: {step}"
    _order_messages(graph, scribes)
    try:
        graph.prepare()
    except graphlib.CycleError as error:
        circle = [name for name in error.args[1] if not name.startswith("at ")]
        yield f"each of these must come before the next, and the last before the first: {circle}"


def one_time(history: Any) -> Verdicts:
    scribes = Scribes(history)
    latest = {
        book: [0, *itertools.accumulate((entry["time"] or 0 for entry in entries), max)]
        for book, entries in scribes.books.items()
    }
    for each in scribes.transactions:
        steps, sequel = scribes.steps(each), scribes.sequel(each)
        if times := {step.time for step in steps if step.time}:
            yield None if len(times) == 1 else f"one transaction has read {times}: {each}"
        for step in filter(None, [*steps, sequel]):
            if step.time:
                seen = latest.get(step.book, [0])[: step.place + 1][-1]
                yield None if step.time >= seen else f"{step} follows a write at {seen}: {each}"
        if times and sequel and sequel.time and each.sequel["delay_ms"]:
            due = min(times) + each.sequel["delay_ms"]
            yield None if sequel.time >= due else f"the timer {sequel} was due at {due}: {each}"
