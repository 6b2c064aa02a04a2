"""Plain HTTP, one connection an attempt, so that it is known which attempts were never sent."""

import http.client
import json
import random
import time
from urllib.parse import quote, urlsplit

from .record import PATIENCE_S, Stuck

FINAL = (200, 422, 500)
PASSING = (None, 429, 503, 504)


def will_pass(seen, passing=PASSING):
    """A call that wanted its result, and was told only that it is saved, is sent again too."""
    return seen["status"] in passing or seen["status"] == 202 and seen["wants_result"]


class Client:
    def __init__(self, cluster):
        self.cluster, self.record = cluster, cluster.record
        self.receipts = []

    def address(self, node):
        url = urlsplit(self.cluster.nodes[node]["url"])
        return url.hostname, url.port

    def connection(self, node, timeout=PATIENCE_S):
        if self.cluster.tls:
            return http.client.HTTPSConnection(*self.address(node), timeout=timeout, context=self.cluster.tls)
        return http.client.HTTPConnection(*self.address(node), timeout=timeout)

    def exchange(self, node, method, path, body=None, headers=None):
        """`broken` says why there is no status: `unsent`, `lost` or `silent`."""
        seen = {"node": node, "start": time.monotonic(), "status": None, "body": {}, "broken": "unsent"}
        seen["wants_result"] = path.startswith("/v1/actors/") and "Prefer" not in (headers or {})
        connection = self.connection(node)
        try:
            connection.connect()
            seen["broken"] = "lost"
            try:
                connection.request(method, path, body, self.cluster.headers | (headers or {}))
            except (BrokenPipeError, ConnectionResetError):
                pass  # A node may answer, and hang up, before it has read a body that is too large.
            response = connection.getresponse()
            text = _read_lines(response, seen) if path == "/v1/batch" and response.status == 200 else response.read().decode()
            seen |= {"status": response.status, "broken": None}
            seen |= {"content_type": response.getheader("Content-Type"), "retry_after": response.getheader("Retry-After")}
            try:
                seen["body"] = json.loads(text)
            except ValueError:
                seen["body"] = {"text": text}
        except TimeoutError:
            seen["broken"] = "silent"
        except (OSError, http.client.HTTPException):
            pass
        finally:
            connection.close()
        return seen | {"end": time.monotonic()}

    def get(self, node, path):
        seen = self.exchange(node, "GET", path)
        return seen["body"] if seen["status"] == 200 else None

    def send(self, node, operation):
        """Tries one call, read or poll once, and records the attempt."""
        if operation["op"] == "call":
            headers = {"Idempotency-Key": operation["key"]} | ({"Prefer": "respond-async"} if operation.get("async") else {})
            seen = self.exchange(node, "POST", _path(operation), json.dumps(operation["args"]), headers)
        elif operation["op"] == "read":
            query = f"?min_batch={operation['min_batch']}" if "min_batch" in operation else ""
            seen = self.exchange(node, "GET", _path(operation) + query)
        else:
            seen = self.exchange(node, "GET", f"/v1/requests/{quote(operation['request'])}")
        return self._note(**operation, **seen)

    def send_together(self, node, operations):
        """The same for several calls and reads, through `/v1/batch`."""
        seen = self.exchange(node, "POST", "/v1/batch", "".join(json.dumps(_line(each)) + "\n" for each in operations))
        answers = {line.pop("index"): (line, end) for line, end in zip(lines_of(seen), seen.get("line_ends", []))}
        attempts = []
        for index, operation in enumerate(operations):
            body, end = answers.get(index, ({}, seen["end"]))
            broken = None if body else seen["broken"] or "lost"
            own = {"node": node, "start": seen["start"], "end": end, "status": body.get("status"), "body": body}
            attempts.append(self._note(**operation, **own, broken=broken, batched=True, wants_result=not operation.get("async")))
        return attempts

    def look_up(self, node, operation):
        actor, key = operation["actor"], operation["key"]
        return self.record.add("look-up", actor=actor, key=key, name="look-up", **self.exchange(node, "GET", f"/v1/keys/{actor}/{key}"))

    def _note(self, **attempt):
        if "hash" in attempt["body"]:
            self.receipts.append(attempt["body"])
        return self.record.add("attempt", **attempt)

    def insist(self, attempt, passing=PASSING):
        """Gives `attempt` one node after another until the answer is not one that will pass."""
        deadline = time.monotonic() + 3 * PATIENCE_S
        while will_pass(seen := attempt(random.choice(self.cluster.ids)), passing):
            if time.monotonic() > deadline:
                raise Stuck(f"no node gives a lasting answer: {seen}")
            time.sleep(0.1)
        return seen

    def ask(self, method, path, body=None, headers=None):
        """A lasting answer from any node, which is not recorded as an attempt."""
        return self.insist(lambda node: self.exchange(node, method, path, body, headers))

    def finish(self, operation, passing=PASSING):
        return self.insist(lambda node: self.send(node, operation), passing)

    def replicas(self, node):
        """What a node says of its own replicas, by kernel. All that it says goes into the record."""
        start = time.monotonic()
        kernels = (self.get(node, "/v1/cluster") or {}).get("kernels", [])
        self.record.add("status", node=node, start=start, kernels=kernels)
        return {
            kernel["id"]: replica | {"leader": kernel["leader"]}
            for kernel in kernels for replica in kernel["replicas"] if replica["node"] == node
        }


def call(actor, name, args, key):
    return {"op": "call", "actor": actor, "name": name, "args": args, "key": key}


def read(actor):
    return {"op": "read", "actor": actor, "name": "balance" if actor.startswith("firm/") else "summary"}


def poll(saved):
    """Asks after the request that an attempt was told is saved."""
    return {"op": "poll", "actor": saved["actor"], "key": saved["key"], "request": saved["body"]["request"]}


def _read_lines(response, seen):
    """Notes when each came, so that a slow line does not cover up another's early answer."""
    text, seen["line_ends"] = b"", []
    while more := response.read1():
        text += more
        seen["line_ends"] += [time.monotonic()] * more.count(b"\n")
    return text.decode()


def lines_of(seen):
    if seen["status"] != 200:
        return []
    return [json.loads(line) for line in seen["body"]["text"].splitlines()] if "text" in seen["body"] else [seen["body"]]


def _path(operation):
    return f"/v1/actors/{operation['actor']}/{operation['name']}"


def _line(operation):
    line = dict(zip(("type", "id"), operation["actor"].split("/")))
    line["method" if operation["op"] == "call" else "view"] = operation["name"]
    return line | {name: operation[name] for name in ("args", "key", "async", "min_batch") if name in operation}
