"""The doctor's forgeries for the lockers' rules."""

import copy
from collections.abc import Callable
from typing import Any

from .lockers import Event, by_word, deeds

Forged = tuple[Event | None, Event]


def with_result(event: Event, result: Any) -> Forged:
    return event, event | {"body": event["body"] | {"result": result}}


def _recounted(read: Event, word: str, count: int) -> Forged:
    result = read["body"]["result"]
    counts = dict(result["counts"]) | {word: count}
    return with_result(read, result | {"counts": list(counts.items())})


def _last_read(history: Any, locker: str, moment: str = "") -> Event:
    reads: list[Event] = history.of["contents"]
    return [each for each in reads if (each["locker"], each["moment"]) == (locker, moment)][-1]


def first_of(history: Any, kind: str, **members: Any) -> Event:
    events: list[Event] = history.of[kind]
    return next(each for each in events if members.items() <= each.items())


def _of_a_first_life(history: Any) -> Any:
    return first_of(history, "deed", name="put", actor=deeds(history, "destroy")[0]["actor"])[
        "args"
    ]


def an_undo_reaches_a_successor(history: Any) -> Forged:
    parcel = _of_a_first_life(history)
    return _recounted(_last_read(history, parcel["locker"]), parcel["word"], -1)


def a_destroyed_actor_comes_back(history: Any) -> Forged:
    parcel = _of_a_first_life(history)
    read = _last_read(history, parcel["locker"])
    return with_result(read, {"life": parcel["life"], "counts": []})


def a_retried_letter_arrives_twice(history: Any) -> Forged:
    return (mended := first_of(history, "mended", name="post", remedy="retry")), mended | {
        "count": 2
    }


def a_decision_is_forgotten(history: Any) -> Forged:
    mended = first_of(history, "mended", remedy="succeed")
    return mended, mended | {"polled": {"status": 500}}


def old_code_loses_a_new_field(history: Any) -> Forged:
    return with_result(deeds(history, "relabel")[-1], None)


def a_task_ends_on_new_code(history: Any) -> Forged:
    switch = history.of["switch"][0]
    return with_result(by_word(history)[switch["waiting"][0]][-1], switch["version"])


def old_code_runs_after_a_deploy(history: Any) -> Forged:
    deployed = history.of["switch"][0]["at"]
    return with_result(next(it for it in deeds(history, "put") if it["start"] > deployed), 1)


def _first_errand(history: Any) -> list[Event]:
    return by_word(history)[history.of["errands"][0]["words"][0]]


def a_confirmed_call_is_lost(history: Any) -> Forged:
    parcel = _first_errand(history)[0]["args"]
    return _recounted(_last_read(history, parcel["locker"], "kept"), parcel["word"], 0)


def a_repeat_runs_again(history: Any) -> Forged:
    parcel = _first_errand(history)[0]["args"]
    return _recounted(_last_read(history, parcel["locker"], "repeated"), parcel["word"], 2)


def a_key_names_another_request(history: Any) -> Forged:
    forged = copy.deepcopy(again := _first_errand(history)[-1])
    forged["body"]["request"] = "forged"
    return again, forged


def a_lost_payment_is_made_again(history: Any) -> Forged:
    called = first_of(history, "called", body=history.of["lost payment"][0]["word"])
    return None, called | {"key": "forged"}


def a_repair_runs_twice(history: Any) -> Forged:
    seen = first_of(history, "observation", what="nothing has run twice")
    return seen, seen | {"observed": dict.fromkeys(seen["observed"], 2)}


def a_read_gets_past_its_scopes(history: Any) -> Forged:
    return (read := first_of(history, "access", way="read", status=403)), read | {"status": 200}


def a_forbidden_call_takes_effect(history: Any) -> Forged:
    call = first_of(history, "access", way="call", status=403)
    return _recounted(_last_read(history, call["target"].split("/")[1], "guarded"), call["word"], 1)


def a_feed_shows_another_topic(history: Any) -> Forged:
    feed = first_of(history, "shown", way="feed", scopes=["locker/ann/*", "locker/bob/@put"])
    return feed, feed | {"shown": ["locker/bob/@seen"]}


def an_operator_may_deploy(history: Any) -> Forged:
    guard = first_of(history, "guard", method="post", route="/v1/apps")
    return guard, guard | {"roles": ["operator", "admin"], "refusals": {}}


def a_route_has_no_guard(history: Any) -> Forged:
    guard = first_of(history, "guard", route="/v1/vats/pause")
    return guard, guard | {"refusals": {"auditor": 400}}


LIES: dict[str, list[Callable[[Any], Forged]]] = {
    "destroys": [an_undo_reaches_a_successor, a_destroyed_actor_comes_back],
    "remedies": [a_retried_letter_arrives_twice, a_decision_is_forgotten],
    "versions": [old_code_loses_a_new_field, a_task_ends_on_new_code, old_code_runs_after_a_deploy],
    "restores": [
        a_confirmed_call_is_lost,
        a_repeat_runs_again,
        a_key_names_another_request,
        a_lost_payment_is_made_again,
    ],
    "builds": [a_confirmed_call_is_lost, a_repeat_runs_again, a_key_names_another_request],
    "repairs": [a_lost_payment_is_made_again, a_repair_runs_twice],
    "scopes": [
        a_read_gets_past_its_scopes,
        a_forbidden_call_takes_effect,
        a_feed_shows_another_topic,
    ],
    "roles": [an_operator_may_deploy, a_route_has_no_guard],
}
