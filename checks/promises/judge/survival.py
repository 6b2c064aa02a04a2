"""What is left of the scribes' answers and events after a recovery, or the loss of a site."""

import collections
import itertools
from typing import Any

from .lockers import Event, Verdicts
from .transactions import Scribes, Transaction, gist


def _change(each: Transaction) -> str:
    return f"{each} was first answered {each.first['status']} {each.first['body']}"


def kept_answers(history: Any) -> Verdicts:
    """No fault of these clusters may change an answer, but for a recovery that loses batches."""
    scribes = Scribes(history)
    for each in [] if scribes.recovery else scribes.transactions:
        yield None if gist(each.first) == gist(each.last) else _change(each)


def redo(history: Any) -> Verdicts:
    """`whole` has shown that the last answers are true, and that revoked requests left nothing."""
    scribes = Scribes(history)
    if not scribes.recovery:
        return
    report = scribes.recovery["report"]
    changed, in_doubt = ({it["key"] for it in report[name]} for name in ("changed", "in_doubt"))
    for each in scribes.transactions:
        key, is_same = each.first["key"], gist(each.first) == gist(each.last)
        if each.last["status"] == 410:
            is_told = key in changed and each.last["body"]["outcome"] == "revoked"
            yield None if is_told else f"it is not listed as revoked: {_change(each)}"
        elif each.first["status"] == 422 and not each.is_lost:
            yield None if is_same else f"a failure is run again: {_change(each)}"
        elif each.first["end"] < scribes.recovery["start"]:
            yield None if is_same else f"it is from before the loss: {_change(each)}"
        else:
            may_differ = each.is_lost or key in changed | in_doubt
            yield None if is_same or may_differ else f"it is in no list: {_change(each)}"


def sites(history: Any) -> Verdicts:
    for each in history.of["placement"]:
        for voters in each["voters"]:
            most = max(collections.Counter(voters).values())
            is_right = most == len(voters) if each["sites"] == 2 else 2 * most < len(voters)
            yield None if is_right else f"of {each['sites']} sites, a kernel votes in {voters}"
    for deed in history.of["deed"]:
        if deed.get("barred"):
            is_silent = deed["status"] in (None, 429, 503, 504)
            yield None if is_silent else f"a site confirms by itself: {history.tell(deed)}"
    if history.of["placement"]:
        yield from kept_answers(history)


def _standing(feed: list[Event]) -> collections.Counter[str]:
    """The words that a reader is left with who applies each retraction."""
    words = collections.Counter[str]()
    for event in feed:
        if event["topic"] == "retracted:written":
            words[event["data"]["data"]] -= 1
        else:
            words[event["data"]] += 1
    return +words


def sinks(history: Any) -> Verdicts:
    written = collections.Counter(entry["word"] for entry in Scribes(history).entries)
    for table in history.of["table"]:
        copied = collections.Counter(row["word"] for row in table["rows"])
        for name, words in [("the table", copied), ("the feed", _standing(table["feed"]))]:
            for word in written | words:
                said = f"{name} has {word} {words[word]} times, and the books {written[word]}"
                yield None if words[word] == written[word] else said
        place = {(it["cursor"], str(it["data"])): n for n, it in enumerate(table["feed"])}
        places = [-1, *(place.get((row["cursor"], row["word"]), -1) for row in table["rows"])]
        for (last, own), row in zip(itertools.pairwise(places), table["rows"], strict=True):
            yield None if last < own else f"the feed does not go on with {row}"
        # A promotion may take an event back and publish it anew, though it loses nothing.
        if not history.of["recovery"] and not history.of["promotion"]:
            yield f"with no recovery: {table['retracted']}" if table["retracted"] else None
