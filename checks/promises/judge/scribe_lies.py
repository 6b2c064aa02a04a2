"""The doctor's forgeries for the scribes' rules."""

from collections.abc import Callable
from typing import Any

from .locker_lies import Forged, first_of, with_result
from .lockers import Event
from .transactions import Scribes, Transaction


def _rewritten(history: Any, change: Callable[[list[Event]], list[Event]]) -> Forged:
    books = history.of["books"][0]
    return books, books | {"entries": change(books["entries"])}


def _with_entry(history: Any, word: str, **changes: Any) -> Forged:
    return _rewritten(
        history, lambda entries: [it | changes if it["word"] == word else it for it in entries]
    )


def _renoted(transaction: Transaction, word: str, **changes: Any) -> Forged:
    notes = transaction.last["body"]["result"]
    forged = [note | changes if note["word"] == word else note for note in notes]
    return with_result(transaction.last, forged)


def _transaction(history: Any, is_chosen: Callable[[Transaction], object]) -> Transaction:
    return next(filter(is_chosen, Scribes(history).transactions))


def a_write_is_lost(history: Any) -> Forged:
    return _rewritten(history, lambda entries: entries[:-1])


def a_failed_callee_keeps_its_write(history: Any) -> Forged:
    visits = (each.visit for each in Scribes(history).transactions if each.visits)
    word = next(it["word"] for visit in visits for it in visit["calls"] if it["end"] == "fails")
    return _rewritten(history, lambda entries: [*entries, entries[-1] | {"word": word}])


def a_call_passes_its_own_message(history: Any) -> Forged:
    notices = (it["notice"] for each in Scribes(history).transactions for _, it in each.visits)
    return _with_entry(history, next(filter(None, notices))["word"], place=10**6)


def an_answer_changes(history: Any) -> Forged:
    answered = _transaction(history, lambda it: it.visits and it.first is not it.last)
    return with_result(answered.first, [])


def a_read_is_stale(history: Any) -> Forged:
    read = next(it for it in reversed(history.of["lengths"]) if it["body"]["result"]["field"] > 9)
    return with_result(read, read["body"]["result"] | {"field": 0})


def a_transaction_reads_what_later_ones_write(history: Any) -> Forged:
    scribes = Scribes(history)
    each = _transaction(history, lambda it: [s.writes for s in scribes.steps(it)] == [True, False])
    read = scribes.steps(each)[1]
    return _renoted(each, read.word, place=len(scribes.books[read.book]))


def a_transaction_reads_two_times(history: Any) -> Forged:
    scribes = Scribes(history)
    timed = ((it, [s for s in scribes.steps(it) if s.time]) for it in scribes.transactions)
    each, step = next((each, steps[-1]) for each, steps in timed if steps[1:])
    return _renoted(each, step.word, time=(step.time or 0) + 1)


def time_goes_back(history: Any) -> Forged:
    first = next(it for it in Scribes(history).entries if it["time"] is None)
    return _with_entry(history, first["word"], time=2**50)


def a_timer_is_early(history: Any) -> Forged:
    """It was set later than it was, so no book's times go back."""
    each = _transaction(
        history, lambda it: it.sequel and it.sequel["delay_ms"] and not it.visits[1:]
    )
    return _renoted(each, each.name, time=2**50)


def a_revoked_request_is_not_listed(history: Any) -> Forged:
    recovery = history.of["recovery"][0]
    return recovery, recovery | {"report": recovery["report"] | {"changed": []}}


def a_revoked_request_keeps_its_write(history: Any) -> Forged:
    word = _transaction(history, lambda it: it.last["status"] == 410).name
    return _rewritten(history, lambda entries: [*entries, entries[-1] | {"word": word}])


def a_site_that_is_cut_off_confirms(history: Any) -> Forged:
    return (deed := first_of(history, "deed", barred=True)), deed | {"status": 202}


def one_of_three_sites_has_a_majority(history: Any) -> Forged:
    return (seen := first_of(history, "placement", sites=3)), seen | {"voters": [["a", "a", "b"]]}


def _recopied(history: Any, change: Callable[[list[Event]], list[Event]]) -> Forged:
    return (table := history.of["table"][0]), table | {"rows": change(table["rows"])}


def a_sink_skips_an_event(history: Any) -> Forged:
    return _recopied(history, lambda rows: rows[1:])


def a_sink_repeats_an_event(history: Any) -> Forged:
    return _recopied(history, lambda rows: rows[:1] + rows)


def a_sink_reorders_events(history: Any) -> Forged:
    return _recopied(history, lambda rows: rows[1:] + rows[:1])


def a_sink_keeps_a_retracted_event(history: Any) -> Forged:
    retracted = history.of["table"][0]["retracted"][0]
    return _recopied(history, lambda rows: [*rows, retracted])


def a_promotion_takes_back_an_old_event(history: Any) -> Forged:
    first_of(history, "promotion")
    table = history.of["table"][0]
    return table, table | {"retracted": [*table["retracted"], table["rows"][0]]}


LIES: dict[str, list[Callable[[Any], Forged]]] = {
    "transactions": [
        a_write_is_lost,
        a_failed_callee_keeps_its_write,
        a_call_passes_its_own_message,
        a_revoked_request_keeps_its_write,
        an_answer_changes,
    ],
    "serial-order": [a_read_is_stale, a_transaction_reads_what_later_ones_write],
    "one-time": [a_transaction_reads_two_times, time_goes_back, a_timer_is_early],
    "redo": [a_revoked_request_is_not_listed, an_answer_changes],
    "sites": [
        a_site_that_is_cut_off_confirms,
        one_of_three_sites_has_a_majority,
        an_answer_changes,
    ],
    "sinks": [
        a_sink_skips_an_event,
        a_sink_repeats_an_event,
        a_sink_reorders_events,
        a_sink_keeps_a_retracted_event,
        a_promotion_takes_back_an_old_event,
    ],
}
