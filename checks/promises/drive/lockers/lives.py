"""Lockers are destroyed and opened anew while undos, handlers and timers are on their way."""

from .desk import Desk, Event, side_by_side

LOCKERS, LIVES = 6, 4


def _live(desk: Desk, address: Event) -> Event:
    """Ends one life with work of every kind left over, and lets that loose on the next."""
    locker, porter = address["locker"], desk.name("p")
    actor = f"locker/{locker}"
    done = [desk.call(actor, "put", desk.parcel(address))]
    waiting = [
        desk.begin(f"porter/{porter}", "deliver", desk.parcel(address, porter=porter, fails=True)),
        desk.begin(actor, "linger", desk.parcel(address, porter=porter)),
    ]
    for deed in waiting:
        desk.await_count("destroys", deed["args"])
    done.append(
        desk.call(actor, "later", desk.parcel(address, delay_ms=desk.chance.randint(0, 900)))
    )
    done.append(desk.call(actor, "destroy"))
    desk.counts(locker)
    listed = desk.ask("GET", f"/v1/actors/locker?prefix={locker}")
    desk.record.observe("destroys", f"{locker} is not listed", {"body": {"ids": []}}, listed)
    successor = desk.open(locker)
    desk.call(f"porter/{porter}", "release")
    for deed in waiting + done:
        desk.repeat(deed)
    desk.counts(locker)
    return successor


def destroy_and_open_anew(desk: Desk) -> None:
    def lives(_: int) -> None:
        address = desk.open()
        for _ in range(LIVES):
            address = _live(desk, address)
        # This timer is due after all that the earlier lockers set.
        last = desk.parcel(address, delay_ms=1000)
        desk.call(f"locker/{address['locker']}", "later", last)
        desk.await_count("destroys", last)

    with desk.meanwhile(desk.fault):
        side_by_side(lives, range(LOCKERS))
