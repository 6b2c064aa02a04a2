"""How a call ends does not depend on the calls beside it."""

import json
import threading
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from unittest import mock

from crankworks import Client
from test_attempts import HANG_UP, StandIn, line, problem

RUNNING = (202, '{"request":"r","kernel":0,"batch":1}')


def lines_of(request: BaseHTTPRequestHandler) -> list[Any]:
    """Those of a batch. Any other request has none."""
    is_batch = request.path == "/v1/batch"
    return [json.loads(it) for it in vars(request)["body"].splitlines()] if is_batch else []


class Server(ThreadingHTTPServer):
    request_queue_size = 1024


class Neighbours(unittest.TestCase):
    def serve(self, reply: Callable[[BaseHTTPRequestHandler], tuple[int, str]]) -> str:
        """Once it has hung up, it answers no probe either."""
        has_hung_up = threading.Event()

        class Handler(StandIn):
            def parse_request(self) -> bool:
                is_probe = b"/healthz" in vars(self)["raw_requestline"]
                return not (is_probe and has_hung_up.is_set()) and super().parse_request()

            def do_POST(self) -> None:
                vars(self)["body"] = self.rfile.read(int(self.headers["content-length"] or 0))
                status, body = reply(self)
                if status:
                    self.wfile.write(f"HTTP/1.0 {status} X\r\n\r\n{body}".encode())
                else:
                    has_hung_up.set()

            do_GET = do_POST

        server = Server(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        for end in server.server_close, server.shutdown:
            self.addCleanup(end)
        return f"http://127.0.0.1:{server.server_port}"

    def test_refusals_do_not_lead_back_to_a_silent_node(self) -> None:
        hang_ups, replies = [HANG_UP] * 9, [(200, line(0)), *[problem(503)] * 5]
        urls = [self.serve(lambda _: hang_ups.pop()), self.serve(lambda _: replies.pop())]
        with Client([urls[0], *urls], timeout_s=180) as client:
            client.call("t", "i", "m")
        self.assertEqual(len(hang_ups), 8)

    def test_calls_that_run_long_leave_connections_for_others(self) -> None:
        keys, have_all_come = set[str](), threading.Event()

        def reply(request: BaseHTTPRequestHandler) -> tuple[int, str]:
            lines = lines_of(request)
            if request.command == "POST":
                keys.update([it["key"] for it in lines] or [request.headers["idempotency-key"]])
                if len(keys) == 300:
                    have_all_come.set()
                is_long = float(request.headers["prefer"].removeprefix("wait=")) >= 10
                if is_long and not have_all_come.wait(180):
                    return problem(401)
            if lines and not have_all_come.is_set():
                running = {"status": 202, "request": "r"}
                texts = (json.dumps(running | {"index": n}) + "\n" for n in range(len(lines)))
                return 200, "".join(texts)
            if lines:
                return 200, "".join(map(line, range(len(lines))))
            return (200, line(0)) if have_all_come.is_set() else RUNNING

        with Client(self.serve(reply)) as client, ThreadPoolExecutor(300) as threads:
            results = threads.map(lambda _: client.call("t", "i", "m").result, range(300))
            self.assertEqual(sum(results), 300)

    @mock.patch("crankworks._gatherer.LINGER_S", 0.5)
    @mock.patch("crankworks._gatherer.ALONE_MAX", 0)
    def test_calls_share_a_batch_and_one_that_it_leaves_unanswered_goes_again(self) -> None:
        batches: list[list[str]] = []
        alone: list[str] = []

        def reply(request: BaseHTTPRequestHandler) -> tuple[int, str]:
            if lines := lines_of(request):
                batches.append([it["key"] for it in lines])
                return 200, "".join(map(line, range(1, len(lines))))
            alone.append(request.headers["idempotency-key"])
            return 200, line(0)

        with Client(self.serve(reply), timeout_s=180) as client, ThreadPoolExecutor(50) as threads:
            results = threads.map(lambda _: client.call("t", "i", "m").result, range(50))
            self.assertEqual(sum(results), 50)
        self.assertLess(len(batches), 50)
        self.assertCountEqual(alone, [keys[0] for keys in batches])

    @mock.patch("crankworks._connections.CONNECTIONS_MAX", 1)
    def test_calls_that_waited_for_a_turn_avoid_a_node_that_fell_silent(self) -> None:
        asked: list[object] = []

        def reply(request: BaseHTTPRequestHandler) -> tuple[int, str]:
            asked.append(request.server)
            while len(asked) == 1 and len(client._nodes._connections._pool().requests) < 5:
                time.sleep(0.01)
            return HANG_UP if request.server is asked[0] else (200, line(0))

        client = Client([self.serve(reply), self.serve(reply)], timeout_s=180)
        with client, ThreadPoolExecutor(5) as threads:
            list(threads.map(lambda _: client.call("t", "i", "m"), range(5)))
        self.assertEqual(asked.count(asked[0]), 1)
