"""The world outside: readers of events, and a server for actors to call. `crier/` is the actor."""

import contextlib
import http.client
import itertools
import json
import random
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import quote

from .client import call
from .market import fresh_key
from .record import PATIENCE_S


def open_witness(record):
    """A server that records what it is asked, gives no answer twice, and drops one in four. Returns its URL."""
    answers = itertools.count(1)

    class Witness(BaseHTTPRequestHandler):
        def do_POST(self):
            length = int(self.headers["Content-Length"])
            if len(body := self.rfile.read(length)) < length:
                return  # Its sender has died.
            answer = next(answers) if random.random() < 0.75 else None
            record.add("called", key=self.headers["Idempotency-Key"], body=json.loads(body), answer=answer)
            if answer:
                # Long enough that leaders die with calls open.
                time.sleep(random.uniform(0, 0.5))
                with contextlib.suppress(OSError):
                    self.wfile.write(f"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {len(str(answer))}\r\n\r\n{answer}".encode())

    server = ThreadingHTTPServer(("127.0.0.1", 0), Witness)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


class World:
    def __init__(self, traffic):
        self.traffic, self.client, self.cluster = traffic, traffic.client, traffic.cluster
        self.criers = [traffic.market.name_on("crier", kernel) for kernel in [*self.cluster.kernels] * 2]
        self.cursors = {}

    def cry(self, node):
        key = fresh_key()
        name, args = random.choices([("cry", {"chokes": False}), ("cry", {"chokes": True}), ("ask", {"url": self.cluster.witness})], [5, 1, 2])[0]
        self.traffic.submit(node, call(random.choice(self.criers), name, args | {"word": key}, key))

    def listen(self, kernel):
        """One reader, which takes its cursor from node to node."""
        node, follow = random.choice(self.cluster.ids), random.random() < 0.7
        heard = self.read_feed(node, kernel, self.cursors.get(kernel, "0"), follow, for_s=random.uniform(0.5, 3))
        if heard["events"]:
            self.cursors[kernel] = heard["events"][-1]["cursor"]

    def read_feed(self, node, kernel, after, follow=False, for_s=PATIENCE_S):
        """One connection. It is `whole` if the node ended it, and without an error."""
        seen = {"node": node, "kernel": kernel, "after": after, "follow": follow, "start": time.monotonic(), "status": None, "events": [], "whole": False}
        path = f"/v1/events?kernel={kernel}&follow={json.dumps(follow)}"
        by_header = random.random() < 0.5
        with contextlib.closing(self.client.connection(node, for_s)) as connection, contextlib.suppress(OSError, http.client.HTTPException):
            connection.request("GET", path if by_header else f"{path}&after={quote(after)}", headers=self.cluster.headers | ({"Last-Event-ID": after} if by_header else {}))
            response, text = connection.getresponse(), b""
            seen["status"] = response.status
            while response.status == 200 and time.monotonic() < seen["start"] + for_s:
                if not (more := response.read1()):
                    seen["whole"] = True
                    break
                *frames, text = (text + more).split(b"\n\n")
                for frame in frames:
                    fields = {name: value.strip() for name, _, value in (line.partition(":") for line in frame.decode().splitlines())}
                    if fields.get("event") == "error":
                        seen["status"] = json.loads(fields["data"])["status"]
                    elif "data" in fields:
                        seen["events"].append(json.loads(fields["data"]) | {"frame": fields.get("id")})
        return self.client.record.add("feed", **seen)

    def read_every_feed(self):
        for kernel, node in itertools.product(self.cluster.kernels, self.cluster.ids):
            self.client.record.wait("events", f"node {node} gives all events of kernel {kernel}", lambda: self.read_feed(node, kernel, "0")["whole"])
