"""Follows a kernel's events with the Python client, as the principal `bob`."""

import sys
import threading

from _secure import Secure
from kit import until

sys.path.insert(0, "clients/python/src")
import crankworks


class Follower:
    """It needs an unguarded type `bell`, whose `ring` emits "bell"."""

    def __init__(self, cluster: Secure) -> None:
        self.cluster = cluster
        self.heard: list[str] = []
        self.events = crankworks.Client(
            [f"https://127.0.0.1:{cluster.port(1)}"],
            token=cluster.token("bob", "*/*/@said"),
            ca_cert=f"{cluster.keys}/ca.pem",
        ).events(0, after="now")
        self.thread = threading.Thread(target=self.follow, daemon=True)
        self.thread.start()
        assert until(lambda: self.events.cursor != "now", 20)

    def follow(self) -> None:
        try:
            for event in self.events:
                self.heard.append(event.data)
        except crankworks.Error as error:
            self.heard.append(f"error {error.code}")

    def news(self) -> list[str]:
        """What it has heard since the last time, up to now."""
        self.cluster.must("bell/b/ring")
        assert until(lambda: "bell" in self.heard or not self.thread.is_alive(), 60), self.heard
        heard, self.heard = self.heard, []
        return [it for it in heard if it != "bell"]
