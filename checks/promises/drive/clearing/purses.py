"""The purses of one language: busy ones that follow random plans, and new ones for set scenes."""

import itertools
import random
from typing import Any

from ..client import call
from ..hard.crowd import Crowd
from ..market import fresh_key, id_of
from .desk import Desk, Event
from .plans import FOR_EVER_MS, LENT, OPENING, Planner, Step, step

# It moves only among the new purses of one scene.
QUEUED = "queued"
NEAREST = "call nearest"


class Purses:
    def __init__(self, crowd: Crowd, type: str) -> None:
        self._crowd, self._desk, self._record, self._type = crowd, Desk(crowd), crowd.record, type
        self._busy = [self._open(OPENING, kernel) for kernel in range(6)]
        self.actors = [f"{type}/{each}" for each in self._busy]

    def follow_a_plan(self) -> None:
        planner = Planner(self._busy, random.choice(self._busy), may_fail=random.random() < 0.4)
        self._crowd.pursue(self._call(planner.at, *planner.plan()))

    def split_or_merge(self) -> None:
        self._run(random.choice(self._busy), step(random.choice(["split", "merge"])))

    def borrow_and_return(self) -> None:
        """Several compete for the same amounts, and wait for ever if a return fails to wake them."""
        sources = list(itertools.product(self._busy[:2], LENT))
        legs = [
            (lender, random.choice(self._busy[2:]), asset, random.randint(1, OPENING[asset]))
            for lender, asset in random.sample(sources, random.randint(1, 3))
        ]
        ms = random.choice([FOR_EVER_MS, FOR_EVER_MS, 50, None])
        loan = step("transfer", legs=legs, ms=ms) if legs[1:] else _payment(*legs[0], ms)
        if not _is_made(loan, self._crowd.pursue(self._from_afar(legs[0][0], loan, NEAREST))):
            return
        for lender, borrower, asset, amount in legs:
            back = _payment(borrower, lender, asset, amount, None)
            answer = self._desk.finish(self._desk.begin(self._from_afar(borrower, back, NEAREST)))
            seen = {"is made": _is_made(back, answer), "key": answer["key"]}
            self._record.observe("transfers", "a loan can be returned", {"is made": True}, seen)

    def undo_a_chain(self) -> None:
        """Each payment spends what the last one brought, so their undos work only newest first."""
        purses = [self._open({QUEUED: 1}), *(self._open({}) for _ in range(3))]
        payments = [
            step("call", _payment(payer, payee, QUEUED, 1, None), to=payer)
            for payer, payee in itertools.pairwise(purses)
        ]
        saved = self._desk.begin(self._call(random.choice(purses), *payments, step("fail")))
        self._expect("transfers", "a chain of payments is undone", 422, saved)
        owned = self._crowd.client.ask("GET", f"/v1/actors/{self._type}/{purses[0]}/owned")["body"]
        expected = {"result": {"amounts": {QUEUED: 1}, "holds": 0}}
        self._record.observe("transfers", "its first payer has the amount back", expected, owned)

    def wake_waiters(self) -> None:
        """Nothing else writes to this purse, so a wake-up that is lost stays lost."""
        purse, mark = self._open({}), step(random.choice(["mark", "keep"]))
        kinds = ["await mark", "await kept"] if mark["kind"] == "keep" else ["await mark"]
        waits = [
            step(random.choice(kinds), to=mark["tag"], amount=1, ms=FOR_EVER_MS) for _ in range(4)
        ]
        waiters = [self._desk.begin(self._from_afar(purse, wait, "call")) for wait in waits]
        self._cancel_one(waiters)
        self._run(purse, mark)
        for waiter in waiters:
            self._expect("conditions", "a waiter is woken", 200, waiter)

    def form_a_line(self) -> None:
        """Changes queue at an empty purse, and funds come in parts. Only the oldest may have them."""
        purse, rich = self._open({}), self._open({QUEUED: 10**6})
        if is_split := random.random() < 0.5:
            self._run(purse, step("split"))
        line = [self._join_line(purse, rich, ahead) for ahead in range(4)]
        free = 0
        while line:
            if random.random() < 0.25:
                self._cancel_one(line)
            else:
                free += (amount := random.randint(1, 120))
                self._run(rich, _payment(rich, purse, QUEUED, amount, None))
            while line and line[0]["need"] <= free:
                free -= line[0]["need"]
                self._expect("lines", "the oldest change is made", 200, line.pop(0))
            for waiter in line:
                polled = self._desk.poll(waiter)
                self._record.observe("lines", "a younger one waits", {"status": 202}, polled)
            owned = self._crowd.client.ask("GET", f"/v1/actors/{self._type}/{purse}/owned")
            result = owned["body"]["result"]
            seen = {"free": result["amounts"].get(QUEUED, 0), "holds": result["holds"]}
            self._record.observe("lines", f"{purse} has the rest", {"free": free, "holds": 0}, seen)
        if is_split:
            self._run(purse, step("merge"))

    def _join_line(self, purse: str, payee: str, ahead: int) -> Event:
        payment = _payment(purse, payee, QUEUED, need := random.randint(1, 100), FOR_EVER_MS)
        at = random.choice([purse, payee]) if payment["kind"] == "transfer" else purse
        saved = self._desk.begin(self._from_afar(at, payment, NEAREST))

        def is_in_line() -> bool:
            waits = itertools.chain(*(task["waits"] for task in self._desk.tasks()))
            short = [wait["actor"] for wait in waits if wait["for"] == "funds"]
            return short.count(f"{self._type}/{purse}") > ahead

        self._record.wait("lines", f"key {saved['key']} is listed as waiting for funds", is_in_line)
        return saved | {"need": need}

    def _cancel_one(self, waiters: list[Event]) -> None:
        said = self._desk.cancel(waiter := waiters.pop(random.randrange(len(waiters))))
        self._record.observe("cancels", "what only waits can be cancelled", {"status": 200}, said)
        self._desk.finish(waiter)

    def _expect(self, promise: str, what: str, status: int, saved: Event) -> None:
        self._record.observe(promise, what, {"status": status}, self._desk.finish(saved, promise))

    def _open(self, amounts: dict[str, int], kernel: int | None = None) -> str:
        kernel = random.choice(self._crowd.cluster.kernels) if kernel is None else kernel
        actor = self._crowd.market.name_on(self._type, kernel)
        self._desk.finish(self._desk.begin(call(actor, "open", amounts, fresh_key()), waits=True))
        return str(id_of(actor))

    def _call(self, purse: str, *steps: Step) -> Any:
        return call(f"{self._type}/{purse}", "follow", {"steps": steps, "notes": {}}, fresh_key())

    def _run(self, purse: str, only: Step) -> None:
        self._desk.finish(self._desk.begin(self._call(purse, only), waits=True))

    def _from_afar(self, purse: str, only: Step, kind: str) -> Any:
        """Half of them come through another purse."""
        if random.random() < 0.5:
            purse, only = random.choice(self._busy), step(kind, only, to=purse)
        return self._call(purse, only)


def _is_made(payment: Step, answer: Event) -> bool:
    return answer["status"] == 200 and bool(answer["body"]["result"][payment["tag"]][0])


def _payment(payer: str, payee: str, asset: str, amount: int, ms: int | None) -> Step:
    if (kind := random.choice(["transfer", "pay", "hold"])) == "transfer":
        return step(kind, legs=[(payer, payee, asset, amount)], ms=ms)
    return step(kind, to=payee, asset=asset, amount=amount, ms=ms)
