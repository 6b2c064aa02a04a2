"""Random plans for purses. By the manual none can stall, whenever it is cancelled.

So a plan that may fail makes no change without an undo, and credits nothing that is scarce.
"""

import itertools
import random
import time
from dataclasses import dataclass, replace
from typing import Any

Step = dict[str, Any]

PLENTIFUL = [f"plenty-{number}" for number in range(8)]
SCARCE = ["scarce-0", "scarce-1"]
# No plan moves these. Whoever takes some gives it back.
LENT = ["lent-0", "lent-1"]
# Nobody has any of this asset, and this purse is never opened.
NOTHING, NOBODY = "nothing", "nobody"
OPENING = dict.fromkeys(PLENTIFUL, 2**50) | dict.fromkeys(SCARCE, 60)
OPENING |= dict.fromkeys(LENT, 10**6)
FOR_EVER_MS = 3600 * 1000

_tags = itertools.count()


def step(kind: str, *steps: Step, **members: Any) -> Step:
    blank = {"to": "", "asset": "", "amount": 0, "ms": None, "legs": ()}
    return {"kind": kind, "tag": f"s{next(_tags)}", **blank, **members, "steps": steps}


def _longest_ms() -> int:
    """For half of the time plans are brief, so that the day can be closed among them."""
    return 400 if time.monotonic() % 10 < 5 else 20


def _moment_ms() -> int:
    return random.choice([0, random.randint(1, 20), random.randint(1, _longest_ms())])


def _sleep() -> Step:
    return step("sleep", ms=_moment_ms())


@dataclass(frozen=True)
class Planner:
    """Draws the steps of one handler."""

    purses: list[str]
    at: str
    may_fail: bool
    may_be_a_branch: bool = False
    depth: int = 2

    def plan(self) -> list[Step]:
        steps = self._steps(random.randint(1, 3))
        if self.depth > 0 and random.random() < 0.15:
            callee = self._callee()
            steps.append(step("forward", *callee.plan(), to=callee.at))
        return steps

    def _steps(self, count: int) -> list[Step]:
        weights = {_sleep: 4, self._transfer: 4, self._payment: 4}
        if self.depth > 0:
            weights |= {self._call: 4, self._at_once: 3, self._try: 1}
        if not self.may_be_a_branch:
            weights |= {self._mark: 3, self._wait: 2}
        if self.may_fail:
            weights |= {self._failure: 2}
        return [draw() for draw in random.choices(list(weights), list(weights.values()), k=count)]

    def _inner(self, count: int) -> list[Step]:
        return replace(self, depth=self.depth - 1)._steps(count if self.depth > 0 else 0)

    def _callee(self) -> "Planner":
        return Planner(self.purses, random.choice(self.purses), self.may_fail, depth=self.depth - 1)

    def _money(self) -> tuple[str, int]:
        if random.random() < 0.08:
            return NOTHING, random.randint(1, 10**9)
        if self.may_fail or random.random() < 0.4:
            return random.choice(PLENTIFUL), random.randint(1, 10**9)
        return random.choice(SCARCE), random.randint(1, 60)

    def _transfer(self) -> Step:
        parties = self.purses + [NOBODY] * (random.random() < 0.05)
        count = random.choice([1, 2, 2, 3, 8])
        legs = [(*random.choices(parties, k=2), *self._money()) for _ in range(count)]
        return step("transfer", legs=legs, ms=random.choice([None, _moment_ms(), _longest_ms()]))

    def _payment(self) -> Step:
        """It takes or holds an amount, takes further steps, and then credits another purse."""
        kind, (asset, amount) = random.choice(["pay", "hold"]), self._money()
        payment = step(kind, *self._inner(random.randrange(3)), asset=asset, amount=amount)
        payment |= {"to": random.choice(self.purses), "ms": random.choice([None, _moment_ms()])}
        # A failure in the crank of a commit would leave its hold open.
        needs_a_crank = kind == "hold" and self.may_fail
        return step("in turn", payment, step("sleep", ms=0)) if needs_a_crank else payment

    def _call(self) -> Step:
        callee = replace(self._callee(), may_be_a_branch=random.random() < 0.4)
        timeout_ms = 1 + _moment_ms() if self.may_fail and random.random() < 0.3 else None
        kind = "call nearest" if callee.may_be_a_branch else "call"
        return step(kind, *callee.plan(), to=callee.at, ms=timeout_ms)

    def _try(self) -> Step:
        callee = replace(self._callee(), may_fail=self.may_fail or random.random() < 0.5)
        return step("try", *callee.plan(), to=callee.at)

    def _at_once(self) -> Step:
        return step("at once", *self._inner(random.randint(2, 3)))

    def _mark(self) -> Step:
        is_undoable = self.may_fail or random.random() < 0.8
        return step("mark" if is_undoable else random.choice(["keep", "no return"]))

    def _wait(self) -> Step:
        """For a mark that the same handler makes, or one that it calls."""
        mark = step("mark")
        marking = step(random.choice(["in turn", "call"]), _sleep(), mark, to=self.at)
        wait = step("await mark", to=mark["tag"], ms=random.choice([_moment_ms(), FOR_EVER_MS]))
        return step("at once", *random.sample([wait, marking], 2))

    def _failure(self) -> Step:
        """Now, or in a callee that has a transfer under way."""
        crash = step("at once", self._transfer(), step("in turn", _sleep(), step("crash")))
        return random.choice([step("fail"), step("call", crash, to=random.choice(self.purses))])
