"""The record: one JSON object a line, and all that the judge ever sees."""

import json
import threading
import time

# How long anything that is promised only "in the end" may take. It is far above what a healthy
# cluster needs, so that a slow machine is not mistaken for a stuck one.
PATIENCE_S = 120


class Stuck(Exception):
    """Something that had to happen did not, so the rest of this cluster's story cannot be told."""


class Record:
    def __init__(self, path):
        self._file = open(path, "w", buffering=1)
        self._lock = threading.Lock()

    def add(self, kind, **members):
        event = {"kind": kind, "at": time.monotonic(), **members}
        line = json.dumps(event)
        with self._lock:
            self._file.write(line + "\n")
        return event

    def observe(self, promise, what, expected, observed):
        """Notes what the documents say beside what was seen. The judge compares them."""
        self.add("observation", promise=promise, what=what, expected=expected, observed=observed)

    def wait(self, promise, what, attempt, explain=lambda: None):
        """Repeats `attempt` until it gives something, and notes whether it ever did."""
        start = time.monotonic()
        while not (result := attempt()):
            if time.monotonic() - start > PATIENCE_S:
                self.observe(promise, what, {"happened": True}, {"happened": False, "state": explain()})
                raise Stuck(what)
            time.sleep(0.1)
        self.observe(promise, what, {"happened": True}, {"happened": True, "after_s": time.monotonic() - start})
        return result
