"""The clients of the hard cases. They trade fast enough to split firms, send sagas, and repeat a key only while that is safe."""

import itertools
import json
import random
import time
from urllib.parse import quote

from ..client import FINAL, PASSING, call, read, will_pass
from ..market import Market, fresh_key
from ..traffic import Traffic

KEY_WINDOW_S, SLACK_S = 14, 3
TRADERS, READERS, SAGA_SENDERS = 8, 3, 2
LOOK_UPS = 200
NO_TIMEOUT_MS = 3600 * 1000


class ForgetfulMarket(Market):
    def __init__(self, client, first_number):
        super().__init__(client)
        self._numbers = itertools.count(first_number)

    def open(self, actor, args):
        """A key may expire at a paused node, so each attempt has its own. A 422 says that an earlier one opened it."""
        self.client.insist(lambda node: self.client.send(node, call(actor, "open", args, fresh_key())), PASSING + (409,))
        self.actors.append(actor)


class Crowd(Traffic):
    def __init__(self, client, first_number=0):
        super().__init__(client)
        self.market = ForgetfulMarket(client, first_number)
        self._tags, self.sagas = itertools.count(), []

    def open(self):
        self.market.extend()
        names = lambda type: [self.market.name_on(type, kernel) for kernel in self.cluster.kernels]
        self.drills, self.sinks = names("drill"), names("firm")
        self.tellers = {type: names(type) + names(type) for type in ("teller", "clerk")}
        for sink in self.sinks:
            self.market.open(sink, {"cash": 0, "holdings": {}})
        self.busy_actors.extend(self.sinks)

    def start(self):
        for _ in range(TRADERS):
            self._repeat(0.02, lambda: (trade := self.next_trade()) and self.pursue(trade))
        for _ in range(READERS):
            self._repeat(0.02, lambda: self.submit(self.awake(), read(self.busy_firm())))
        for type in [*self.tellers] * SAGA_SENDERS:
            self._repeat(0.05, lambda type=type: self.follow(self.saga(type)))
        for node in self.cluster.ids:
            self._repeat(1, self.watch, node)
        self._repeat(0.2, lambda: len(self.market.trades) > 400 or self.market.extend())

    def awake(self):
        """A node that is not paused, or every client would soon be waiting at the one that is."""
        return random.choice([node for node in self.cluster.ids if node not in self.cluster.paused] or self.cluster.ids)

    def pursue(self, operation):
        """Sends a call until it is answered, for half a key window at most, and now and then once more. One that is only refused may be dropped."""
        deadline, is_doubtful = time.monotonic() + KEY_WINDOW_S / 2, False
        while will_pass(seen := self.submit(self.awake(), operation)):
            is_doubtful |= seen["status"] not in (429, 503) and seen["broken"] != "unsent"
            time.sleep(0.1)
            if time.monotonic() > deadline or not is_doubtful and random.random() < 0.3:
                break
        if seen["status"] in FINAL and random.random() < 0.1:
            self.spawn(lambda: self._ask_again(operation, deadline))
        return seen

    def _ask_again(self, operation, first_deadline):
        """At any moment of the window, but for its last seconds, which a busy machine may need to send it."""
        last = first_deadline + KEY_WINDOW_S / 2 - SLACK_S
        if not self._stopping.wait(random.uniform(0, max(0, last - time.monotonic()))) and time.monotonic() < last:
            self.submit(self.awake(), operation)

    def busy_firm(self):
        return random.choice([each for each in list(self.busy_actors) if each.startswith("firm/")] or self.sinks)

    def plan(self, type, depth, may_fail):
        parts = [self.part(random.choice(self.tellers[type]), depth - 1, may_fail) for _ in range(random.randrange(3) if depth else 0)]
        return {"tag": f"t{next(self._tags)}", "parts": parts, "sleep_ms": random.choice([0, 0, random.randint(1, 200)]), "fails": may_fail and random.random() < 0.12}

    def part(self, teller, depth, may_fail):
        type, id = teller.split("/")
        timeout_ms = random.randint(1, 300) if may_fail and random.random() < 0.1 else NO_TIMEOUT_MS
        return {"to": id, "timeout_ms": timeout_ms, "plan": self.plan(type, depth, may_fail)}

    def saga(self, type, teller=None):
        self.sagas.append(saga := call(teller or random.choice(self.tellers[type]), "run", self.plan(type, 2, may_fail=True), fresh_key()))
        return saga

    def follow(self, saga):
        """Once it is answered, one of its effects is read at once."""
        if self.pursue(saga)["status"] in FINAL:
            teller, plan = saga["actor"], saga["args"]
            while plan["parts"] and random.random() < 0.7:
                part = random.choice(plan["parts"])
                teller, plan = f"{teller.split('/')[0]}/{part['to']}", part["plan"]
            seen = self.client.exchange(self.awake(), "GET", f"/v1/actors/{teller}/tally?args={quote(json.dumps(plan['tag']))}")
            if seen["status"] == 200:
                self.record.add("tally", key=saga["key"], actor=saga["actor"], tally=seen["body"]["result"])

    def tallies_of(self, teller):
        tallies, first = {}, ""
        while page := self.client.ask("GET", f"/v1/actors/{teller}/tallies?args={quote(json.dumps(first))}")["body"]["result"]:
            tallies |= page
            first = page[-1][0] + " "
        return tallies

    def read_at_rest(self):
        """Reads the tallies, and looks up some keys. Most of those have expired, so only the index knows them."""
        for operation in random.sample(self.answered, min(LOOK_UPS, len(self.answered))):
            self.client.insist(lambda node: self.client.look_up(node, operation))
        for teller in itertools.chain(*self.tellers.values()):
            self.record.add("tallies", actor=teller, tallies=self.tallies_of(teller))
