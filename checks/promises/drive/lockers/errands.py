"""Work of every kind that is to pass through a restore or an upgrade, and take effect once."""

from .desk import Desk, Event, side_by_side

DELAY_MS_MAX = 5000


class Errands:
    def __init__(self, desk: Desk, promise: str) -> None:
        self._desk, self._promise = desk, promise
        self._lockers, self._porter = [desk.open() for _ in range(6)], desk.name("p")
        self._deeds: list[Event] = []

    def send_each(self) -> None:
        """A write, a timer, a one-way message, and a task that waits for `repeat_all`."""
        desk, chance = self._desk, self._desk.chance
        for name in ("put", "later", "post", "deliver"):
            parcel = desk.parcel(chance.choice(self._lockers), porter=self._porter)
            parcel["delay_ms"] = chance.randint(0, DELAY_MS_MAX)
            parcel["fails"] = name == "deliver" and chance.random() < 0.5
            is_direct, send = (
                name in ("put", "later"),
                desk.begin if name == "deliver" else desk.call,
            )
            actor = f"locker/{parcel['locker']}" if is_direct else f"porter/{chance.randrange(6)}"
            self._deeds.append(send(actor, name, parcel))

    def close(self, kept_until: float) -> None:
        """No more are sent. All that were answered before this moment must have survived."""
        words = [deed["args"]["word"] for deed in self._deeds]
        self._desk.record.add("errands", promise=self._promise, kept_until=kept_until, words=words)

    def repeat_all(self) -> None:
        self._desk.call(f"porter/{self._porter}", "release")
        side_by_side(self._desk.repeat, self._deeds)

    def read_all(self, moment: str) -> None:
        """Timers and messages come in order, so new ones show that none is under way any more."""
        desk = self._desk

        def read(address: Event) -> None:
            timer = desk.parcel(address, delay_ms=DELAY_MS_MAX + 1)
            last = [desk.call(f"locker/{address['locker']}", "later", timer)]
            last += [desk.call(f"porter/{each}", "post", desk.parcel(address)) for each in range(6)]
            for deed in last:
                desk.await_count(self._promise, deed["args"])
            desk.counts(address["locker"], moment)

        side_by_side(read, self._lockers)
