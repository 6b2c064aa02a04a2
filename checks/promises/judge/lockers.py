"""Destroys, remedies, versions, restores and builds, by the words that lockers have counted."""

import math
from collections.abc import Iterator
from typing import Any

Event = dict[str, Any]
Verdicts = Iterator[str | None]


def counts_at(history: Any, moment: str) -> dict[str, int]:
    reads = (each for each in history.of["contents"] if each["moment"] == moment)
    return {word: count for read in reads for word, count in read["body"]["result"]["counts"]}


def deeds(history: Any, name: str) -> list[Event]:
    """The first success of each request for this method."""
    found = [each for each in history.of["deed"] if (each["name"], each["status"]) == (name, 200)]
    return list({each["key"]: each for each in reversed(found)}.values())[::-1]


def by_word(history: Any) -> dict[str, list[Event]]:
    found: dict[str, list[Event]] = {}
    for deed in history.of["deed"]:
        if isinstance(deed["args"], dict):
            found.setdefault(deed["args"]["word"], []).append(deed)
    return found


def destroys(history: Any) -> Verdicts:
    """One client opens, destroys and reads each locker, so it is known which life a read must show."""
    sent, ends = by_word(history), deeds(history, "destroy")
    turns = sorted(deeds(history, "open") + ends, key=lambda each: each["end"])
    mortal = {each["actor"] for each in ends}
    for read in history.of["contents"]:
        if (actor := f"locker/{read['locker']}") not in mortal:
            continue
        life = [it["args"] for it in turns if it["actor"] == actor and it["end"] < read["start"]][
            -1
        ]
        shown = read["body"].get("result", {"life": None, "counts": []})
        foreign = [it for it in shown["counts"] if sent[it[0]][0]["args"]["life"] != life]
        if shown["life"] != life:
            yield f"{actor} must be {life or 'gone'}, and shows {read['body']}"
        else:
            yield f"{life} of {actor} has {foreign} from an earlier one" if foreign else None
    for deed in deeds(history, "linger"):
        if deed["actor"] in mortal:
            yield f"a handler of {deed['actor']} has outlived it, and succeeds: {deed['args']}"


#: By method and remedy: how often the word is counted, and the statuses of a repeat and of a poll.
MENDED = {
    ("post", "retry"): (1, 200, 200),
    ("post", "discard"): (0, 200, 200),
    ("deliver", "retry"): (0, 500, 500),
    ("deliver", "call"): (0, 500, 500),
    ("deliver", "discard"): (1, 500, 500),
    ("deliver", "succeed"): (1, 500, 200),
    ("deliver", "fail"): (1, 500, 422),
}


def remedies(history: Any) -> Verdicts:
    for each in history.of["mended"]:
        due = MENDED[each["name"], each["remedy"]]
        seen = (each["count"], each["repeated"], each["polled"]["status"])
        yield None if seen == due and not each["listed"] else f"{due} was due: {each}"


def versions(history: Any) -> Verdicts:
    switches = history.of["switch"]
    if not switches:
        return
    # A version may run from when its switch began until the next was confirmed.
    starts = [(1, 0.0), *((each["version"], each["start"]) for each in switches)]
    spans = list(zip(starts, [*(each["at"] for each in switches), math.inf], strict=True))
    for put in deeds(history, "put"):
        may = {it for (it, start), end in spans if start < put["end"] and put["start"] < end}
        yield None if put["body"]["result"] in may else f"only {may} was active for {put}"
    ended = {each["args"]["word"]: each for each in deeds(history, "linger")}
    for switch in switches:
        for task in filter(None, map(ended.get, switch["waiting"])):
            has_changed = task["body"]["result"] == switch["version"]
            yield f"a waiting task has changed its code: {task}" if has_changed else None
    labels: dict[str, str] = {}
    for deed in deeds(history, "relabel"):
        due, labels[deed["actor"]] = labels.get(deed["actor"]), deed["args"]
        yield None if deed["body"]["result"] == due else f"the label was {due}: {deed}"


def errands(history: Any, promise: str) -> Verdicts:
    sent = by_word(history)
    kept, repeated = counts_at(history, "kept"), counts_at(history, "repeated")
    if {"kept", "repeated"} - {each["moment"] for each in history.of["contents"]}:
        return  # The story has ended before its reads, which `recovers` reports.
    for closed in (each for each in history.of["errands"] if each["promise"] == promise):
        for word in closed["words"]:
            first, again = sent[word][0], sent[word][-1]
            is_kept, fails = first["end"] < closed["kept_until"], first["args"]["fails"]
            # A call that was only saved names no batch of its answer.
            same = ["request"] if first["status"] == 202 else ["request", "batch", "hash", "result"]
            if kept.get(word, 0) not in ((1,) if is_kept else (0, 1)):
                yield f"{word} has come through {kept.get(word, 0)} times: {first}"
            elif is_kept and any(first["body"][it] != again["body"].get(it) for it in same):
                yield f"the key of {word} gave {first['body']}, and now {again['body']}"
            elif (again["status"], repeated.get(word)) != ((422, 0) if fails else (200, 1)):
                yield f"{word} is counted {repeated.get(word)} times after {again}"
            else:
                yield None


def payments(history: Any, promise: str) -> Verdicts:
    """A server hears of a lost request under no second key."""
    for lost in history.of["lost payment"]:
        if lost["promise"] == promise:
            keys = {each["key"] for each in history.of["called"] if each["body"] == lost["word"]}
            yield None if len(keys) == 1 else f"{lost['word']} was paid under the keys {keys}"
