"""Each firm has one reader of its feed, which takes its cursor from node to node."""

import contextlib
import http.client
import json
import random
import time
from typing import Any

from ..client import Client
from ..record import PATIENCE_S


class Feeds:
    def __init__(self, client: Client) -> None:
        self._client = client
        self._cursors: dict[str, str] = {}

    def listen(self, node: int, firm: str) -> None:
        self._read(node, firm, follow=random.random() < 0.6, for_s=random.uniform(0.2, 2))

    def read_to_the_end(self, firm: str) -> None:
        """Its reader catches up, and then another reads it from the start."""
        for is_anew in (False, True):

            def attempt(is_anew: bool = is_anew) -> bool:
                return self._read(random.choice(self._client.cluster.ids), firm, is_anew=is_anew)

            self._client.record.wait("feeds", f"the feed of {firm} ends", attempt)

    def _read(
        self,
        node: int,
        firm: str,
        follow: bool = False,
        for_s: float = PATIENCE_S,
        is_anew: bool = False,
    ) -> bool:
        """One connection. Says whether the node has said that there is no more."""
        cursors = {} if is_anew else self._cursors
        path = f"/v1/feeds/{firm}?after={cursors.get(firm, 0)}&follow={json.dumps(follow)}"
        start, status, is_whole, text = time.monotonic(), None, False, b""
        events: list[Any] = []
        with (
            contextlib.closing(self._client.connection(node, for_s)) as connection,
            contextlib.suppress(OSError, http.client.HTTPException),
        ):
            connection.request("GET", path, headers=self._client.cluster.headers)
            response = connection.getresponse()
            status = response.status
            while status == 200 and time.monotonic() < start + for_s and (more := response.read1()):
                *frames, text = (text + more).split(b"\n\n")
                for frame in frames:
                    lines = (line.partition(":") for line in frame.decode().splitlines())
                    fields = {name: value.strip() for name, _, value in lines}
                    is_whole |= fields.get("") == "end"
                    if fields.get("event") == "error":
                        status = json.loads(fields["data"])["status"]
                    elif "data" in fields:
                        events.append(json.loads(fields["data"]))
                    if "id" in fields:
                        cursors[firm] = fields["id"]
        seen = {"start": start, "status": status, "events": events, "whole": is_whole}
        self._client.record.add("firm's feed", node=node, actor=firm, anew=is_anew, **seen)
        return is_whole
