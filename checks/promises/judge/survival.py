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


def _may_be_renewed(history: Any, scribes: Scribes) -> set[str]:
    """The words that a promotion may take back and publish anew, though it loses nothing.

    The standbys may not know that their last batches are committed. They do know it of a request
    that had ended before the scene before, in which every kernel confirmed later ones.
    """
    if not history.of["promotion"]:
        return set()
    promoted = history.of["promotion"][0]["at"]
    *_, known, _ = (scene["at"] for scene in history.of["scene"] if scene["at"] <= promoted)
    old = (each for each in scribes.transactions if each.end < known)
    return set(scribes.entry_of) - {visit["word"] for each in old for _, visit in each.visits}


def sinks(history: Any) -> Verdicts:
    scribes = Scribes(history)
    written = collections.Counter(entry["word"] for entry in scribes.entries)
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
        if not scribes.recovery:
            excused = _may_be_renewed(history, scribes)
            needless = [row for row in table["retracted"] if row["word"] not in excused]
            yield f"nothing was lost: {needless}" if needless else None
