"""Dead letters and stalled tasks get every remedy, each more than once, while nodes fail."""

from ..market import fresh_key
from .desk import Desk, Event, side_by_side

ROUNDS = 2
CLOSINGS = {"succeed": {"succeed": 7}, "fail": {"fail": "unwound by hand"}}


def meet_a_jam(desk: Desk, porter: str, name: str) -> Event:
    """A request whose message or undo fails. The cause is then taken away."""
    parcel = desk.parcel(desk.open(), fails=True)
    desk.call(f"locker/{parcel['locker']}", "jam", True)
    deed = desk.call(porter, name, parcel)
    desk.record.wait("remedies", "an incident is listed", lambda: desk.incidents(parcel["word"]))
    desk.call(f"locker/{parcel['locker']}", "jam", False)
    return deed


def _mend(desk: Desk, name: str, remedy: str) -> Event:
    deed, observe = meet_a_jam(desk, f"porter/{desk.name('p')}", name), desk.record.observe
    parcel, word = deed["args"], deed["args"]["word"]
    incident, *others = desk.incidents(word)
    observe("remedies", f"{word} leaves one incident", {"others": []}, {"others": others})
    order = {"remedy": CLOSINGS.get(remedy, remedy)}
    if name == "deliver" and remedy in ("retry", "call"):
        take = {"type": "locker", "id": parcel["locker"], "method": "take", "args": word}
        undo = {"remedy": {"call": take} if remedy == "call" else remedy, "key": word}
        for _ in range(2):
            observe("remedies", f"{word} is undone", {"status": 200}, desk.resolve(incident, undo))
            desk.await_count("remedies", parcel, 0)
        # No undo is owed any more, so this must send none.
        desk.resolve(incident, {"remedy": "retry", "key": "another"})
        order = {"remedy": "discard"}
    headers = {"Idempotency-Key": fresh_key()}

    def give(_: int) -> None:
        said = desk.resolve(incident, order, **headers)
        observe("remedies", f"{remedy} for {word}, under one key", {"status": 200}, said)

    side_by_side(give, range(2))
    desk.record.wait("remedies", f"that closes {word}", lambda: not desk.incidents(word))
    give(0)
    late = desk.resolve(incident, {"remedy": "retry"})
    observe("remedies", "a closed incident takes no retry", {"status": 404}, late)
    return deed | {"remedy": remedy}


def mend_incidents(desk: Desk) -> None:
    cases = [("post", remedy) for remedy in ("retry", "discard")]
    cases += [("deliver", remedy) for remedy in ("retry", "call", "discard", *CLOSINGS)]
    mended: list[Event] = []
    with desk.meanwhile(desk.fault):
        side_by_side(lambda case: mended.append(_mend(desk, *case)), cases * ROUNDS)
    desk.cluster.kill(*desk.cluster.ids)
    desk.cluster.start(*desk.cluster.ids)
    desk.await_nodes()
    for deed in mended:
        word = deed["args"]["word"]
        desk.record.add(
            "mended",
            word=word,
            name=deed["name"],
            remedy=deed["remedy"],
            count=desk.counts(deed["args"]["locker"]).get(word, 0),
            listed=desk.incidents(word),
            repeated=desk.repeat(deed)["status"],
            polled=desk.ask("GET", f"/v1/requests/{deed['body']['request']}"),
        )
