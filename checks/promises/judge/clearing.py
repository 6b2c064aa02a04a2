"""The rules for cancels, requests that still run, look-ups, feeds and closes."""

import collections
from typing import Any

from . import requests
from .history import History
from .purses import Verdicts, walk

Event = dict[str, Any]

# After one of these steps, the manual allows a cancel to be too late.
BINDING = {"transfer", "pay", "hold", "keep", "no return", "split", "merge"}


def _may_be_too_late(request: Any) -> bool:
    if request.name == "follow":
        steps = walk(request.actor, request.args["steps"])
        return any(step["kind"] in BINDING for _, step in steps)
    return request.name not in ("run", "nap")


def _flaw_of_cancel(request: Any, cancel: Event, is_cancelled: bool) -> str | None:
    code = cancel["body"].get("code")
    if cancel["status"] == 200 or code == "already_ended":
        if is_cancelled != (cancel["status"] == 200):
            return "the request ended otherwise"
        polls = [each for each in request.attempts if each["op"] == "poll"]
        later = [each for each in polls if each["start"] > cancel["end"]]
        return "the request ran on" if any(each["status"] == 202 for each in later) else None
    if code == "too_late":
        return None if _may_be_too_late(request) else "all of it had an undo"
    return None if cancel["status"] in (None, 429, 503, 504) else "a sound cancel got this"


def cancels(history: History) -> Verdicts:
    """Each answer to a cancel is true, and one that was refused cancels nothing, then or later."""
    for name, request in history.requests.items():
        if not request.answer:
            continue
        sent = history.cancels.get(name, [])
        is_cancelled = request.answer["body"].get("code") == "cancelled"
        for cancel in sent:
            flaw = _flaw_of_cancel(request, cancel, is_cancelled)
            yield flaw and f"{flaw}: {cancel['body']}, and {history.tell(request.answer)}"
        too_late = {each["own_key"] for each in sent if each["body"].get("code") == "too_late"}
        live = [each for each in sent if each["body"].get("outcome") != "refused"]
        if is_cancelled and all(each["own_key"] in too_late for each in live):
            yield f"every cancel was refused, yet {history.tell(request.answer)}"


def followed_to_the_end(history: History) -> Verdicts:
    """These rules leave out the other hard cases, whose keys expire."""
    for rule in (requests.saved, requests.one_answer, requests.all_or_nothing):
        yield from rule(history) if history.cancels else ()


def look_ups(history: History) -> Verdicts:
    """A look-up gives the call's own answer, and never denies a call that was known to be saved."""
    for seen in history.of["look-up"]:
        request, status = history.requests[seen["actor"], seen["key"]], seen["status"]
        told = [each for each in request.attempts if "request" in each["body"]]
        if status in (None, 429, 503):
            continue
        if status == 404:
            is_right = not any(each["end"] < seen["start"] for each in told)
        elif seen["end"] < request.possible_from:
            is_right = False
        elif status == 202:
            is_right = not (request.answer and request.answer["end"] < seen["start"])
        else:
            is_right = not request.answer or _receipt(seen) == _receipt(request.answer)
        last = request.answer or request.attempts[-1]
        yield None if is_right else f"{history.tell(seen)}, but {history.tell(last)}"


def _receipt(seen: Event) -> list[Any]:
    return [seen["status"], *(seen["body"].get(member) for member in requests.RECEIPT)]


def _trade_of(event: Event) -> tuple[str, int]:
    return f"contract/{event['id']}", event["data"]["qty"]


def feeds(history: History) -> Verdicts:
    """A firm's feed has each of its settlements once, and a reader that resumes gets just that."""
    heard: dict[str, list[Event]] = collections.defaultdict(list)
    for feed in history.of["firm's feed"]:
        firm, events = feed["actor"], feed["events"]
        where = f"[{history.scene(feed['at'])}, {feed['start']:.3f}] the feed of {firm}"
        if not feed["anew"]:
            heard[firm] += events
            events = heard[firm]
        settled = {name: each for name, each in history.trades[firm].items() if each.settled}
        counts = collections.Counter(map(_trade_of, events))
        if feed["status"] not in (None, 200, 429, 503):
            yield f"{where} gave {feed['status']}"
        for name in map(_trade_of, feed["events"]):
            trade = history.trades[firm].get(name)
            is_right = counts[name] == 1 and trade and (trade.settled or not trade.answer)
            yield None if is_right else f"{where} has {name} {counts[name]} times, for {trade}"
        if feed["whole"]:
            due = {name for name, each in settled.items() if each.answer["end"] < feed["start"]}
            yield f"{where} ended without {due - set(counts)}" if due - set(counts) else None
            if feed["anew"] and events != heard[firm]:
                yield f"{where} is not what its first reader got"


def _amounts(result: Event) -> dict[str, int]:
    if "cash" in result:
        return {"cash": result["cash"], **result["holdings"]}
    return dict(result.get("amounts", result))


def closes(history: History) -> Verdicts:
    """At a close every asset adds up and nothing is held. It has the trades that came before it."""
    for close in history.of["closed books"]:
        where = f"[{history.scene(close['end'])}, {close['start']:.3f}] at a close,"
        off: collections.Counter[str] = collections.Counter()
        for actor, body in close["books"].items():
            if not (result := body.get("result")):
                yield f"{where} {actor} cannot be read: {body}"
                continue
            off.update(_amounts(result))
            off.subtract(_amounts(history.openings[actor].args))
            if result.get("holds") or result.get("open_holds"):
                yield f"{where} {actor} has a hold"
            if actor.startswith("firm/"):
                shown, nonsense = history.decode(actor, result)
                settled = [each for each in history.trades[actor].values() if each.settled]
                due = {each for each in settled if each.answer["end"] < close["start"]}
                wrong = (due - shown) | {each for each in shown if each.start > close["end"]}
                if nonsense or wrong:
                    yield f"{where} {actor} is wrong about {nonsense or list(map(str, wrong))}"
        uneven = {asset: amount for asset, amount in off.items() if amount}
        yield f"{where} {list(close['books'])} are off by {uneven}" if uneven else None
