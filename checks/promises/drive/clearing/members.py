"""The clients of the clearing clusters. No key expires here, so every request is followed to its end."""

import itertools
import random
from concurrent.futures import ThreadPoolExecutor

from ..client import Client, call
from ..hard import tools
from ..hard.crowd import Crowd
from ..market import FIRMS, Market, fresh_key, id_of
from .desk import Desk, Event
from .feeds import Feeds
from .purses import Purses

PLAN_SENDERS, BORROWERS = 5, 3
# A notice then costs its firm about 20 ms.
SPIN = 20_000_000


class Members(Crowd):
    def __init__(self, client: Client, first_number: int) -> None:
        super().__init__(client, first_number)
        self.market = Market(client)
        self._desk, self._feeds = Desk(self), Feeds(client)

    def open(self) -> None:
        programs = self.cluster.programs
        pouch = tools.build_typescript(programs.crank, "pouch", self.cluster.folder / "pouch")
        for module in (programs.purse, pouch):
            deployed = self.cluster.crank("deploy", module)
            self.record.observe("commands", f"{module.name} is deployed", {"exit": 0}, deployed)
        super().open()
        self.purses = [Purses(self, type) for type in ("purse", "pouch")]

    def start(self) -> None:
        super().start()
        for purses in self.purses:
            for _ in range(PLAN_SENDERS):
                self._repeat(0.02, purses.follow_a_plan)
            for _ in range(BORROWERS):
                self._repeat(0.02, purses.borrow_and_return)
            self._repeat(0.5, purses.split_or_merge)
            self._repeat(0.5, purses.wake_waiters)
            self._repeat(0.5, purses.undo_a_chain)
            self._repeat(0.1, purses.form_a_line)
        self._repeat(0.05, lambda: self._feeds.listen(self.awake(), self.busy_firm()))
        self._repeat(1, self._close_the_day)

    def pursue(self, operation: Event) -> Event:
        seen = self._desk.begin(operation, waits=random.random() < 0.2)
        self._desk.perhaps_cancel(seen)
        return self._desk.finish(seen)

    def outlast_the_limit(self) -> None:
        """A nap is known to be saved, and is then sent again by a client that wants its result."""
        nap = call(random.choice(self.drills), "nap", {"ms": 3600 * 1000}, fresh_key())
        saved = self._desk.begin(nap)
        expected = {"status": 202, "body": {"request": saved["body"]["request"]}}
        for node in self.cluster.ids:
            self.record.observe("still-running", "it is no 504", expected, self.submit(node, nap))
        said = self._desk.cancel(saved)
        self.record.observe("cancels", "a nap can be cancelled", {"status": 200}, said)
        self._desk.finish(saved)

    def read_at_rest(self) -> None:
        super().read_at_rest()
        for actor in (actor for purses in self.purses for actor in purses.actors):
            owned = self.client.ask("GET", f"/v1/actors/{actor}/owned")["body"]["result"]
            self.record.add("purse", actor=actor, marks=self.tallies_of(actor), **owned)
        tasks = self.client.ask("GET", "/v1/tasks")["body"]
        self.record.observe("cancels", "no task is left", {"tasks": []}, tasks)
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(self._feeds.read_to_the_end, self._firms() + self.sinks))
        self.record.wait("closes", "a day with no open trade closes", self._close_the_day)

    def _firms(self) -> list[str]:
        actors = list(self.market.actors)
        return [each for each in actors if each.startswith("firm/") and each not in self.sinks]

    def _read_through(self, first: int, path: str) -> Event:
        """Each node replays a snapshot for itself, so others are asked only if that one is down."""

        def attempt(other: int) -> Event:
            is_up = first in self.cluster.processes and first not in self.cluster.paused
            seen: Event = self.client.exchange(first if is_up else other, "GET", path)
            return seen

        body: Event = self.client.insist(attempt)["body"]
        return body

    def _close_the_day(self) -> bool:
        """Reads, at the snapshot, some circles of actors that deal only with each other."""
        firms, busy = self._firms(), self.busy_firm()
        first = firms.index(busy) // FIRMS * FIRMS if busy in firms else 0
        circles = [("balance", firms[first : first + FIRMS])]
        circles += [("owned", purses.actors) for purses in self.purses]
        seen = self.client.exchange(self.awake(), "POST", "/v1/snapshots", '{"close": true}')
        self.record.add("close", **seen)
        for view, actors in circles if seen["status"] == 200 else []:
            paths = [f"/v1/actors/{each}/{view}?snapshot={seen['body']['id']}" for each in actors]
            bodies = [self._read_through(seen["node"], path) for path in paths]
            books = dict(zip(actors, bodies, strict=True))
            self.record.add("closed books", start=seen["start"], end=seen["end"], books=books)
        return bool(seen["status"] == 200)


class FewMembers(Members):
    """So few that the day can often be closed while they work."""

    def start(self) -> None:
        for purses in self.purses:
            self._repeat(0.02, purses.follow_a_plan)
            self._repeat(0.02, purses.borrow_and_return)
        self._repeat(0.02, self._trade_with_a_busy_firm)
        for _ in range(2):
            self._repeat(0.3, self._close_the_day)
        self._repeat(0.2, lambda: len(self.market.trades) > 400 or self.market.extend())

    def _trade_with_a_busy_firm(self) -> None:
        """A trade can be cancelled only until it commits."""
        if not (trade := self.next_trade()):
            return
        floods = [
            {"firm": id_of(firm), "count": 1, "spin": SPIN} for firm in list(self.busy_actors)[-2:]
        ]
        pairs = itertools.product(self.drills, floods if random.random() < 0.3 else [])
        if calls := [
            call(drill, "flood", flood, fresh_key()) | {"async": True} for drill, flood in pairs
        ]:
            *others, seen = self.client.send_together(
                self.awake(), [*calls, trade | {"async": True}]
            )
            self._desk.perhaps_cancel(seen)
            for each in others:
                self._desk.finish(each)
        self.pursue(trade)
