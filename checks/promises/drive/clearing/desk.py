"""Follows a request to its end, and records each look-up and cancel on the way."""

import random
import time
from typing import Any

from ..client import PASSING, poll
from ..hard.crowd import Crowd
from ..market import fresh_key

Event = dict[str, Any]


class Desk:
    def __init__(self, crowd: Crowd) -> None:
        self._crowd, self._client, self._record = crowd, crowd.client, crowd.record

    def begin(self, operation: Event, waits: bool = False) -> Event:
        """Sends a call until it is saved."""
        operation = operation | {"async": not waits}
        seen: Event = self._client.insist(lambda _: self._send(operation))
        return seen

    def finish(self, seen: Event, promise: str = "still-running") -> Event:
        """A saved request is polled. Sending it again would cover up its loss."""
        if seen["status"] != 202:
            return seen

        def answer() -> Event | None:
            polled = self._send(poll(seen))
            return None if polled["status"] in (*PASSING, 202) else polled

        what = f"{seen['actor']} answers key {seen['key']}"
        ended: Event = self._record.wait(promise, what, answer, self.tasks)
        return ended

    def poll(self, saved: Event) -> Event:
        seen: Event = self._client.insist(lambda _: self._send(poll(saved)))
        return seen

    def cancel(self, saved: Event, may_give_up: bool = False) -> Event:
        """Sends one cancel, under one key, until it is decided or, perhaps, refused at once."""
        path, key = f"/v1/requests/{saved['body']['request']}/cancel", fresh_key()
        names = {"actor": saved["actor"], "key": saved["key"], "own_key": key}

        def attempt(_: int) -> Any:
            headers = {"Idempotency-Key": key}
            seen = self._client.exchange(self._crowd.awake(), "POST", path, "{}", headers)
            return self._record.add("cancel", **names, **seen)

        seen: Event = attempt(0)
        if seen["status"] in PASSING and not (may_give_up and seen["status"] in (429, 503)):
            seen = self._client.insist(attempt)
        return seen

    def perhaps_cancel(self, seen: Event) -> None:
        """At once or a little later, and at times again, since a request can become cancellable."""
        for _ in range(random.choice([0, 1, 1, 3]) if seen["status"] == 202 else 0):
            time.sleep(random.choice([0, 0, 0.03, 0.3]) * random.random())
            self.cancel(seen, may_give_up=random.random() < 0.5)

    def tasks(self) -> list[Event]:
        listed = self._client.get(self._crowd.awake(), "/v1/tasks?limit=1000")
        return listed["tasks"] if listed else []

    def _send(self, operation: Event) -> Event:
        seen: Event = self._crowd.submit(self._crowd.awake(), operation)
        if random.random() < 0.1:
            self._client.look_up(self._crowd.awake(), operation)
        return seen
