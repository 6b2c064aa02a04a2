"""The rules for purses. An answer notes each step that was taken, so the answers fix the books."""

import collections
from collections.abc import Iterator
from typing import Any

from .history import History

Step = dict[str, Any]
Verdicts = Iterator[str | None]

CALLS = ("call", "call nearest", "try", "forward")
PLANNED = ("as it was asked to", "no reply came in time", "is not split", "is already split")
MOVES = ("transfer", "pay", "hold")
#: Time enough for a transfer and for the recall of its rights, while nothing is wrong.
ROUND_TRIP_MS = 200


def walk(actor: str, steps: list[Step]) -> Iterator[tuple[str, Step]]:
    """Every step of a plan, with the purse that takes it."""
    for step in steps:
        yield actor, step
        callee = _beside(actor, step["to"]) if step["kind"] in CALLS else actor
        yield from walk(callee, step["steps"])


def _beside(actor: str, id: str) -> str:
    return f"{actor.split('/')[0]}/{id}"


def _plans(history: History) -> list[Any]:
    return [each for each in history.requests.values() if each.name == "follow"]


def taken(history: History, *kinds: str) -> Iterator[tuple[Any, str, Step, list[Any]]]:
    """The steps of these kinds that an answer notes, each with its request, purse and note."""
    for plan in _plans(history):
        for actor, step in walk(plan.actor, plan.args["steps"]) if plan.result else []:
            if step["kind"] in kinds and step["tag"] in plan.result:
                yield plan, actor, step, plan.result[step["tag"]]


def _sums(actor: str, step: Step) -> dict[tuple[str, str], int]:
    own = [(actor.split("/")[1], step["to"], step["asset"], step["amount"])]
    sums: dict[tuple[str, str], int] = collections.defaultdict(int)
    for payer, payee, asset, amount in step["legs"] or own:
        sums[_beside(actor, payer), asset] -= amount
        sums[_beside(actor, payee), asset] += amount
    return sums


def _can_fail(steps: list[Step]) -> bool:
    return any(
        step["kind"] in ("fail", "crash", "split", "merge")
        or (step["kind"] in CALLS and step["ms"] is not None)
        or (step["kind"] != "try" and _can_fail(step["steps"]))
        for step in steps
    )


def books(history: History) -> Verdicts:
    """At rest each purse has just what the requests that succeeded have noted, and no hold."""
    moved: collections.Counter[tuple[str, str]] = collections.Counter()
    marked = collections.defaultdict(set)
    for _, actor, step, (is_made, *_) in taken(history, *MOVES):
        moved.update(_sums(actor, step) if is_made else {})
    for _, actor, step, _ in taken(history, "mark", "keep"):
        marked[actor].add(step["tag"])
    for purse in history.of["purse"]:
        actor, opening = purse["actor"], history.openings[purse["actor"]].args
        yield f"{actor} is left with {purse['holds']} holds" if purse["holds"] else None
        for asset in {*opening, *purse["amounts"]}:
            off = purse["amounts"].get(asset, 0) - opening.get(asset, 0) - moved[actor, asset]
            yield f"{actor} is off by {off} of {asset}" if off else None
        for tag in marked[actor] | set(purse["marks"]):
            count, due = purse["marks"].get(tag, 0), int(tag in marked[actor])
            yield None if count == due else f"{actor} has {count} marks of {tag}, not {due}"


def outcomes(history: History) -> Verdicts:
    """No plan stalls. One fails only as planned, and so no handler catches a cancel."""
    for plan in (each for each in _plans(history) if each.answer):
        status, body = plan.answer["status"], plan.answer["body"]
        is_planned = any(words in body.get("detail", "") for words in PLANNED)
        may_fail = is_planned and _can_fail(plan.args["steps"])
        is_right = status == 200 or (status == 422 and (may_fail or history.was_cancelled(plan)))
        yield None if is_right else history.tell(plan.answer)
    for plan, _, step, (has_succeeded, *_) in taken(history, "try"):
        is_right = has_succeeded or _can_fail(step["steps"])
        yield None if is_right else f"{step['tag']} caught a failure: {history.tell(plan.answer)}"


def _may_be_late(history: History, plan: Any, wait_ms: int) -> bool:
    """Whether a party may have been away, or the wait left too little time for a round trip."""
    start, end = plan.start, plan.answer["end"]
    if wait_ms < ROUND_TRIP_MS or {history.scene(start), history.scene(end)} != {"leave_in_peace"}:
        return True
    beside = (
        each
        for each in history.attempts
        if each["op"] == "read" and each["start"] <= end and start <= each["end"]
    )
    # A busy machine is a fault too. Reads never wait, so they show it.
    return any(8_000 * (each["end"] - each["start"]) >= wait_ms for each in beside)


def refusals(history: History) -> Verdicts:
    """What is plentiful is refused only as late and with a cause, and what nobody has always is."""
    for plan, actor, step, (is_made, began_ms, ended_ms) in taken(history, *MOVES):
        sums, wait_ms = _sums(actor, step), step["ms"] or 0
        debited = [asset for (_, asset), change in sums.items() if change < 0]
        needs = {asset.split("-")[0] for asset in (debited if step["legs"] else [step["asset"]])}
        if any(party not in history.openings for party, _ in sums):
            is_right = not is_made
        elif is_made:
            is_right = "nothing" not in needs
        elif f"{step['tag']} late" in plan.result:
            has_passed = step["ms"] is not None and ended_ms > began_ms + wait_ms
            is_right = has_passed and _may_be_late(history, plan, wait_ms)
        else:
            is_right = bool(needs - {"plenty"}) and ended_ms >= began_ms + wait_ms
        note = plan.result[step["tag"]]
        yield None if is_right else f"{step} ended as {note}: {history.tell(plan.answer)}"


def conditions(history: History) -> Verdicts:
    """A wait is true only after its mark, and false only at its timeout and before that mark."""
    marked_ms = {step["tag"]: note[1] for _, _, step, note in taken(history, "mark", "keep")}
    for plan, _, step, note in taken(history, "await mark", "await kept"):
        (holds, began_ms, ended_ms), mark_ms = note, marked_ms.get(step["to"])
        if mark_ms is not None:
            is_right = (
                mark_ms <= ended_ms if holds else began_ms + step["ms"] <= ended_ms <= mark_ms
            )
            told = f"{step} ended as {note}, and its mark was made at {mark_ms}"
            yield None if is_right else f"{told}: {history.tell(plan.answer)}"
