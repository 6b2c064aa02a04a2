"""The app is upgraded and rolled back, with tasks that wait through each switch."""

import time
from typing import Any

from .desk import Desk, Event


def _switch(desk: Desk, lockers: list[Event], version: int, *command: Any) -> None:
    porter = desk.name("p")
    waiting = [
        desk.begin(f"locker/{address['locker']}", name, desk.parcel(address, porter=porter))
        for address in lockers
        for name in (["linger", "knock_later"] if version == 2 else ["linger"])
    ]
    for deed in waiting:
        desk.await_count("versions", deed["args"])
    start = time.monotonic()
    desk.order("versions", *command)
    words = [deed["args"]["word"] for deed in waiting]
    desk.record.add("switch", start=start, version=version, waiting=words)
    for address in lockers:
        actor, gone = f"locker/{address['locker']}", "knock" if version == 2 else "relabel"
        desk.call(actor, "put", desk.parcel(address))
        refused = desk.call(actor, gone, "too late")
        desk.record.observe("versions", f"{gone} is closed at once", {"status": 404}, refused)
    desk.call(f"porter/{porter}", "release")
    for deed in waiting:
        desk.record.observe("versions", "a waiting task ends", {"status": 200}, desk.repeat(deed))
        desk.await_count("versions", deed["args"], 2)


def upgrade_and_roll_back(desk: Desk) -> None:
    lockers, programs = [desk.open() for _ in range(5)], desk.cluster.programs
    modules = desk.ask("GET", "/v1/kernels/0/versions")["body"]["versions"]
    first = next(each["module"] for each in modules if each["name"] == "lockers")

    def put() -> None:
        address = desk.chance.choice(lockers)
        desk.call(f"locker/{address['locker']}", "put", desk.parcel(address))

    with desk.meanwhile(desk.fault, put):
        for _ in range(2):
            _switch(desk, lockers, 2, "deploy", programs.next_locker)
            for address in lockers * 2:
                desk.call(f"locker/{address['locker']}", "relabel", desk.name("label"))
            _switch(desk, lockers, 1, "rollback", "lockers", "--to", first)
            said = desk.refusal(f"locker/{lockers[0]['locker']}", "destroy", "migration_failed")
            what = "old code cannot destroy rows that it does not know"
            desk.record.observe("versions", what, {"status": "refused"}, said)
