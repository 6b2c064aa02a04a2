"""One cluster's record, indexed: its requests by key, and its reads decoded into trades."""

import bisect
import collections
import itertools
import json
from functools import cached_property


class Request:
    """Every attempt with one key at one actor."""

    def __init__(self, attempts):
        self.attempts = attempts
        first = min(attempts, key=lambda attempt: attempt["start"])
        self.actor, self.name, self.args, self.key, self.start = (first[member] for member in ("actor", "name", "args", "key", "start"))
        self.answers = sorted((each for each in attempts if each["status"] in (200, 422, 500)), key=lambda each: each["end"])
        self.answer = self.answers[0] if self.answers else None
        self.result = self.answer and self.answer["body"].get("result")
        self.settled = self.result == {"status": "settled"}
        live = [each["start"] for each in attempts if each["op"] == "call" and each["broken"] != "unsent" and each["body"].get("outcome") != "refused"]
        # Before this moment the request had no right to any effect.
        self.possible_from = min(live, default=float("inf"))

    def __str__(self):
        return f"{self.actor} {self.name} {self.args} (key {self.key})"


class Highest:
    """The highest value that had been seen before any given moment."""

    def __init__(self, sightings):
        sightings = sorted(sightings)
        self._times = [time for time, _ in sightings]
        self._values = [0, *itertools.accumulate((value for _, value in sightings), max)]

    def before(self, time):
        return self._values[bisect.bisect_left(self._times, time)]


class History:
    def __init__(self, name, events):
        self.name, self.events = name, events
        self.of = collections.defaultdict(list)
        for event in events:
            self.of[event["kind"]].append(event)
        self.is_hard = any(each.get("hard") for each in self.of["begin"])
        self.has_lockers = any(each.get("lockers") for each in self.of["begin"])
        self.has_scribes = any(each.get("scribes") for each in self.of["begin"])
        self.attempts = self.of["attempt"]
        self.kernel_of = {route["actor"]: route["kernel"] for route in self.of["route"]}
        self.reads = [each for each in self.attempts if each["op"] == "read" and each["status"] == 200]

    @classmethod
    def load(cls, path):
        with open(path) as lines:
            return cls(path.parent.name, [json.loads(line) for line in lines if line.endswith("\n")])

    @cached_property
    def requests(self):
        by_key = collections.defaultdict(list)
        for attempt in self.attempts:
            if attempt["op"] != "read":
                by_key[attempt["actor"], attempt["key"]].append(attempt)
        return {key: Request(attempts) for key, attempts in by_key.items()}

    @cached_property
    def openings(self):
        """Each actor's first `open`. Any later one is meant to fail."""
        opens = sorted((each for each in self.requests.values() if each.name == "open"), key=lambda each: -each.start)
        return {each.actor: each for each in opens}

    @cached_property
    def trades(self):
        """By each actor that they touch, and then by contract and quantity."""
        trades = collections.defaultdict(dict)
        for trade in self.requests.values():
            if trade.name == "settle":
                terms = self.openings[trade.actor].args
                for actor in (trade.actor, f"firm/{terms['buyer']}", f"firm/{terms['seller']}"):
                    trades[actor][trade.actor, trade.args["qty"]] = trade
        return trades

    @cached_property
    def views(self):
        """Each read, with the trades that it shows and whatever in it no set of trades explains."""
        return [(read, *self.decode(read["actor"], read["body"]["result"])) for read in self.reads]

    def decode(self, actor, result):
        opening = self.openings[actor].args
        if actor.startswith("contract/"):
            moved = {actor: result["settled_qty"]}
        else:
            before, now = opening["holdings"], result["holdings"]
            moved = {f"contract/{symbol}": before[symbol] - now.get(symbol, 0) if symbol in before else now[symbol] for symbol in {*before, *now}}
        shown = set()
        for contract, total in moved.items():
            if total < 0:
                return shown, f"{-total} shares of {contract} from nowhere"
            for place in range(0, total.bit_length(), 2):
                if times := total >> place & 3:
                    trade = self.trades[actor].get((contract, 1 << place))
                    if not trade or times > 1:
                        return shown, f"{times} trades of {1 << place} on {contract}, where {1 if trade else 0} was sent"
                    shown.add(trade)
        if actor.startswith("contract/"):
            expected = opening | {"settled_count": len(shown)}
        else:
            sells = lambda trade: trade.actor.split("/")[1] in opening["holdings"]
            expected = {"cash": opening["cash"] + sum(each.args["qty"] * each.args["price"] * (1 if sells(each) else -1) for each in shown)}
        wrong = {member: value for member, value in expected.items() if result[member] != value}
        return shown, f"its shares imply {wrong}" if wrong else None

    @cached_property
    def batch_named(self):
        """By kernel: the highest batch that any client had been told of."""
        sightings = collections.defaultdict(list)
        for attempt in self.attempts:
            if "batch" in attempt["body"]:
                sightings[attempt["body"]["kernel"]].append((attempt["end"], attempt["body"]["batch"]))
        return {kernel: Highest(each) for kernel, each in sightings.items()}

    @cached_property
    def cancels(self):
        """By the actor and key of the request that they were meant for."""
        cancels = {}
        for cancel in self.of["cancel"]:
            cancels.setdefault((cancel["actor"], cancel["key"]), []).append(cancel)
        return cancels

    def was_cancelled(self, request):
        """Whether it failed for that reason, and a cancel of it was confirmed."""
        is_confirmed = any(each["status"] == 200 for each in self.cancels.get((request.actor, request.key), []))
        return is_confirmed and bool(request.answer) and (request.answer["status"], request.answer["body"].get("code")) == (422, "cancelled")

    def was_made_to_diverge(self, node, kernel, start, end):
        """Whether that replica was between `crank fault diverge` and its repair, at any point of that time."""
        own = lambda kind: [each["at"] for each in self.of[kind] if (each["node"], each["kernel"]) == (node, kernel)]
        return any(began <= end and not any(began < repaired < start for repaired in own("repaired")) for began in own("diverge"))

    def scene(self, time):
        return next((scene["name"] for scene in reversed(self.of["scene"]) if scene["at"] <= time), "the start")

    def tell(self, attempt):
        what = attempt.get("name") or "poll"
        return (
            f"[{self.scene(attempt['end'])}, {attempt['start']:.3f} to {attempt['end']:.3f}] node {attempt['node']}: "
            f"{attempt['actor']} {what} {attempt.get('key', '')} -> {attempt['status']} {json.dumps(attempt['body'])[:300]}"
        )
