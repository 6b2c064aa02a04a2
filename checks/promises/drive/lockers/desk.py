"""The lockers' client. It sends each request until the answer lasts, and records it as one deed."""

import contextlib
import itertools
import json
import random
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from ..client import PASSING, Client
from ..market import fresh_key

Event = dict[str, Any]
#: A porter who holds nothing up.
FREE = "free"


class Desk:
    def __init__(self, cluster: Any, chance: random.Random) -> None:
        self.record, self.chance = cluster.record, chance
        self._numbers = itertools.count()
        self.receipts: list[Event] = []
        self.turn_to(cluster)

    def turn_to(self, cluster: Any) -> None:
        self.cluster, self.client = cluster, Client(cluster)

    def name(self, stem: str) -> str:
        """No name is the beginning of another."""
        return f"{stem}{next(self._numbers):05}"

    def name_on(self, actor_type: str, kernel: int) -> str:
        while True:
            name = self.name(actor_type[0])
            if self.ask("GET", f"/v1/route/{actor_type}/{name}")["body"]["kernel"] == kernel:
                return name

    def ask(self, method: str, path: str, body: Any = None, **headers: str) -> Event:
        start, text = time.monotonic(), None if body is None else json.dumps(body)
        seen = self.client.ask(method, path, text, {"Idempotency-Key": fresh_key()} | headers)
        return dict(seen, start=start)

    def call(self, actor: str, name: str, args: Any = None, key: str = "", **headers: str) -> Event:
        headers["Idempotency-Key"] = key = key or fresh_key()
        seen = self.ask("POST", f"/v1/actors/{actor}/{name}", args, **headers)
        if "hash" in seen["body"]:
            self.receipts.append(seen["body"])
        return dict(self.record.add("deed", actor=actor, name=name, args=args, key=key, **seen))

    def begin(self, actor: str, name: str, args: Any, key: str = "") -> Event:
        return self.call(actor, name, args, key, Prefer="respond-async")

    def repeat(self, deed: Event) -> Event:
        return self.call(deed["actor"], deed["name"], deed["args"], deed["key"])

    def refusal(self, actor: str, name: str, code: str) -> Event:
        """Calls until the answer lasts, or is a 503 with this code."""
        path, headers = f"/v1/actors/{actor}/{name}", {"Idempotency-Key": fresh_key()}

        def attempt(node: int) -> Event:
            seen = self.client.exchange(node, "POST", path, None, headers)
            return dict(seen, status="refused") if seen["body"].get("code") == code else dict(seen)

        return dict(self.client.insist(attempt, PASSING))

    def open(self, locker: str = "") -> Event:
        """Gives what a parcel needs to reach the new locker."""
        address = {"locker": locker or self.name("l"), "life": self.name("life")}
        self.call(f"locker/{address['locker']}", "open", address["life"])
        return address

    def parcel(self, address: Event, **changes: Any) -> Event:
        plain = {"word": self.name("w"), "porter": FREE, "fails": False, "delay_ms": 0}
        return address | plain | changes

    def counts(self, locker: str, moment: str = "") -> dict[str, int]:
        seen = self.ask("GET", f"/v1/actors/locker/{locker}/contents")
        self.record.add("contents", locker=locker, moment=moment, **seen)
        return dict(seen["body"].get("result", {}).get("counts", []))

    def await_count(self, promise: str, parcel: Event, count: int = 1) -> None:
        self.record.wait(
            promise,
            f"{parcel['word']} is counted {count} times at {parcel['locker']}",
            lambda: self.counts(parcel["locker"]).get(parcel["word"]) == count,
        )

    def incidents(self, word: str) -> list[Event]:
        """Those that have this word anywhere in them."""
        found = []
        for kernel, kind in itertools.product(self.cluster.kernels, ("stalled", "dead-letters")):
            path, query = f"/v1/kernels/{kernel}/{kind}", ""
            while page := self.ask("GET", path + query)["body"][kind.replace("-", "_")]:
                found += [each | {"kernel": kernel} for each in page if word in json.dumps(each)]
                query = f"?after={page[-1]['number']}"
        return found

    def resolve(self, incident: Event, order: Event, **headers: str) -> Event:
        path = f"/v1/kernels/{incident['kernel']}/incidents/{incident['number']}/resolve"
        return self.ask("POST", path, order, **headers)

    def order(self, promise: str, *arguments: Any) -> Any:
        """A command that may be given again, and must be taken in the end."""
        said: Event = {}

        def is_taken() -> bool:
            said.update(self.cluster.crank(*arguments))
            return bool(said["exit"] == 0)

        self.record.wait(promise, f"crank {arguments[0]}", is_taken, lambda: said)
        return said["report"]

    def bearer(self, principal: str, role: str, scopes: Iterable[str] = ()) -> str:
        wanted = {"principal": principal, "role": role, "scopes": list(scopes), "lifetime_s": 7200}
        made = self.ask("POST", "/v1/tokens", wanted)["body"]
        assert "token" in made, made
        return f"Bearer {made['token']}"

    @contextlib.contextmanager
    def meanwhile(self, *steps: Callable[[], object]) -> Iterator[None]:
        """Repeats each step on a thread of its own, at least once."""
        stopping = threading.Event()

        def repeat(step: Callable[[], object]) -> None:
            step()
            while not stopping.wait(0.1):
                step()

        with ThreadPoolExecutor(len(steps)) as pool:
            running = [pool.submit(repeat, step) for step in steps]
            try:
                yield
            finally:
                stopping.set()
            for each in running:
                each.result()

    def await_nodes(self) -> None:
        self.record.wait(
            "recovers",
            "every node is ready",
            lambda: all(self.client.get(node, "/readyz") is not None for node in self.cluster.ids),
            lambda: {node: self.client.replicas(node) for node in self.cluster.ids},
        )

    def fault(self) -> None:
        """One fault, and then a while without any."""
        cluster, node, start = self.cluster, self.chance.choice(self.cluster.ids), time.monotonic()
        what = self.chance.choice(["kill", "kill", "kill all", "pause", "cut"])
        victims = cluster.ids if what == "kill all" else [node]
        time.sleep(self.chance.uniform(0, 0.5))
        if what == "cut":
            self.record.add("fault", what="cut off", nodes=victims)
            cluster.network.cut(victims, cluster.ids)
            time.sleep(self.chance.uniform(0.5, 3))
            cluster.network.heal()
        elif what == "pause":
            cluster.pause(node)
            time.sleep(self.chance.uniform(0.5, 3))
            cluster.resume(node)
        else:
            cluster.kill(*victims)
            cluster.start(*victims)
        self.await_nodes()
        time.sleep(min(time.monotonic() - start, 5) / 2)


def side_by_side(work: Callable[[Any], object], items: Iterable[Any]) -> None:
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(work, items))
