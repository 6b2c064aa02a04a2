"""Against a stand-in for a node, which fails at exactly the worst moments."""

import contextlib
import dataclasses
import json
import os
import pickle
import socket
import threading
import time
import unittest
import uuid
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, HTTPServer, ThreadingHTTPServer
from typing import Any
from unittest import mock

from crankworks import Answer, Call, Client, Error, Read

HANG_UP = (0, "")
CALL = Call("t", "i", "m")


def problem(status: int, outcome: str = "refused", code: str = "c") -> tuple[int, str]:
    return status, json.dumps({"status": status, "code": code, "outcome": outcome, "detail": ""})


def line(index: int) -> str:
    return json.dumps({"index": index, "status": 200, "result": 1, "kernel": 0, "batch": 1}) + "\n"


def frame(cursor: str) -> str:
    event = dict(cursor=cursor, kernel=0, batch=1, time_ms=1, type="t", id="i", topic="", data=1)
    return f"id: {cursor}\ndata: {json.dumps(event)}\n\n"


class StandIn(BaseHTTPRequestHandler):
    cluster = "a"

    def parse_request(self) -> bool:
        """Answers probes by itself."""
        if (is_parsed := super().parse_request()) and self.path in ("/healthz", "/readyz"):
            self.wfile.write(f"HTTP/1.0 200 X\r\ncrank-cluster: {self.cluster}\r\n\r\n".encode())
            self.close_connection = True
            return False
        return is_parsed


class Sites(unittest.TestCase):
    def test_the_nodes_of_the_first_address_s_site_are_tried_first_and_again(self) -> None:
        asked: list[str] = []

        def serve(site: str) -> str:
            class Handler(StandIn):
                cluster = f"a\r\ncrank-site: {site}"

                def do_POST(self) -> None:
                    self.rfile.read(int(self.headers["content-length"] or 0))
                    asked.append(site)
                    status, body = problem(503 if site == "near" else 401)
                    self.wfile.write(f"HTTP/1.0 {status} X\r\n\r\n{body}".encode())

            server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
            threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
            for end in server.server_close, server.shutdown:
                self.addCleanup(end)
            return f"http://127.0.0.1:{server.server_port}"

        urls = [serve(site) for site in ("near", "far", "near", "far")]
        for _ in range(5):
            asked.clear()
            with mock.patch("crankworks._probe.MINORITY_LIMIT_S", 60), Client(urls) as client:
                self.assertRaises(Error, client.send, CALL)
            self.assertEqual(asked, ["near", "near", "far"])

        dead = socket.socket()
        self.addCleanup(dead.close)
        dead.bind(("127.0.0.1", 0))
        for given in urls, [f"http://127.0.0.1:{dead.getsockname()[1]}", *urls]:
            with mock.patch("crankworks._nodes.RETURN_INTERVAL_S", 0.2), Client(given) as client:
                self.assertRaises(Error, client.send, CALL)
                asked.clear()
                while "near" not in asked:
                    self.assertRaises(Error, client.send, CALL)


class Attempts(unittest.TestCase):
    def serve(self, *replies: tuple[int, str], of_cluster: str = "a") -> Client:
        """Gives these replies in turn, and notes what it got in `self.got`."""
        got: list[tuple[Any, bytes]] = []
        self.got = got

        class Handler(StandIn):
            cluster = of_cluster

            def do_POST(self) -> None:
                got.append(
                    (self.headers, self.rfile.read(int(self.headers["content-length"] or 0)))
                )
                status, body = replies[len(got) - 1]
                if status:
                    head = f"HTTP/1.0 {status} X\r\nconnection: crank-direct"
                    self.wfile.write(f"{head}\r\n\r\n{body}".encode())

            do_GET = do_POST

        server = HTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        client = Client(f"http://127.0.0.1:{server.server_port}", token="secret", timeout_s=180)
        for end in server.server_close, server.shutdown, client.close:
            self.addCleanup(end)
        return client

    def outcome(self, request: Call | Read, *replies: tuple[int, str]) -> str:
        with self.assertRaises(Error) as caught:
            self.serve(*replies).send(request)
        self.assertEqual(len(self.got), len(replies))
        return caught.exception.outcome

    def test_a_call_is_refused_only_if_every_attempt_was(self) -> None:
        fresh = Call("t", "i", "m")
        self.assertEqual(self.outcome(fresh, problem(503), problem(429), problem(401)), "refused")
        for doubt in HANG_UP, problem(504, "unknown"), (502, "{}"), (200, '{"resu'):
            # A call whose key has been read would be unknown whatever its attempts did.
            fresh = Call("t", "i", "m")
            self.assertEqual(self.outcome(fresh, doubt, problem(503), problem(401)), "unknown")
        self.assertEqual([headers["idempotency-key"] for headers, _ in self.got], [fresh.key] * 3)
        self.assertEqual(uuid.UUID(CALL.key).version, 7)
        self.assertIsNone(self.got[0][0]["authorization"])
        self.assertEqual(self.outcome(CALL, HANG_UP, problem(422, "failed")), "failed")
        self.assertEqual(self.outcome(CALL, problem(500, "stalled")), "stalled")
        self.assertEqual(self.outcome(CALL, problem(410, "revoked")), "revoked")
        self.assertEqual(self.outcome(Read("t", "i", "v"), HANG_UP, problem(401)), "refused")

    def test_a_refusal_says_nothing_of_another_send(self) -> None:
        call, expired = Call("t", "i", "m"), problem(409, code="key_expired")
        for _ in range(2):
            self.assertEqual(self.outcome(call, expired), "refused")
        stored = pickle.dumps(call)
        self.assertEqual(self.outcome(call, HANG_UP, problem(401)), "unknown")
        answered = Call("t", "i", "m")
        self.serve((200, line(0))).send(answered)
        given = Call("t", "i", "m", key="from an earlier process")
        for again in call, pickle.loads(stored), Call("t", "i", "m", key=call.key), answered, given:
            self.assertEqual(self.outcome(again, expired), "unknown")
            self.assertEqual(self.outcome(again, problem(503), problem(401)), "unknown")
            [end] = self.serve(problem(401)).batch([again])
            self.assertEqual(isinstance(end, Error) and end.outcome, "unknown")
            with self.assertRaises(Error) as caught:
                self.serve(expired).submit(again)
            self.assertEqual(caught.exception.outcome, "unknown")
        self.assertEqual(self.outcome(given, problem(400, code="bad_argument")), "refused")

    def test_a_call_that_was_pickled_may_have_been_sent_by_another_process(self) -> None:
        call = Call("t", "i", "m")
        self.assertEqual(pickle.loads(pickle.dumps(call)), call)
        self.assertEqual(self.outcome(call, problem(401)), "unknown")

    def test_a_call_whose_key_was_seen_may_have_been_sent_by_another_process(self) -> None:
        def of_its_error(call: Call) -> object:
            [end] = self.serve(problem(401)).batch([call])
            assert isinstance(end, Error) and end.outcome == "refused"
            return pickle.loads(pickle.dumps(end)).key

        looks: list[Callable[[Call], object]] = [lambda call: call.key, repr, vars]
        looks += [dataclasses.asdict, of_its_error]
        for look in looks:
            call = Call("t", "i", "m")
            seen = str(look(call))
            self.assertEqual(self.outcome(call, problem(401)), "unknown")
            self.assertIn(call.key, seen)

    def test_every_request_names_the_cluster_and_one_that_another_refused_goes_on(self) -> None:
        self.serve(problem(409, code="wrong_cluster"), (200, line(0))).send(CALL)
        self.assertEqual([headers["crank-cluster"] for headers, _ in self.got], ["a", "a"])

    def test_addresses_of_two_clusters_are_refused(self) -> None:
        urls = [self.serve((200, line(0)), of_cluster=name).node for name in "ab"]
        with mock.patch("crankworks._probe.STRAGGLER_LIMIT_S", 180), Client(urls) as client:
            self.assertRaisesRegex(Error, r"refused \(mixed_clusters", client.call, "t", "i", "m")

    def slow_to_probe(self, cluster_id: str) -> tuple[str, threading.Event, list[str]]:
        """A node that answers no probe until the event is set. It lists the paths that it got."""
        go, paths = threading.Event(), list[str]()

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                paths.append(self.path)
                go.wait()
                head = f"HTTP/1.0 200 X\r\ncrank-cluster: {cluster_id}\r\n\r\n"
                self.wfile.write((head + line(0)).encode())

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        for end in server.server_close, server.shutdown, go.set:
            self.addCleanup(end)
        return f"http://127.0.0.1:{server.server_port}", go, paths

    def test_a_probe_outlives_the_requests_that_cannot_wait_for_it(self) -> None:
        url, go, paths = self.slow_to_probe("a")
        with Client(url, timeout_s=180) as client:
            for _ in range(3):
                self.assertRaisesRegex(Error, "unreachable", client.wait, "r", timeout_s=0.05)
            go.set()
            self.assertEqual(client.wait("r").result, 1)
        self.assertEqual(paths, ["/healthz", "/v1/requests/r"])

    def test_an_address_that_names_another_cluster_late_stops_the_client(self) -> None:
        (quick, at_once, _), (slow, at_last, _) = self.slow_to_probe("a"), self.slow_to_probe("b")
        at_once.set()
        with Client([quick, slow], timeout_s=180) as client:
            client.read("t", "i", "v")
            at_last.set()
            deadline = time.monotonic() + 180
            with self.assertRaisesRegex(Error, "mixed_clusters"):
                while time.monotonic() < deadline:
                    client.read("t", "i", "v")

    def test_a_silent_address_is_sent_no_call(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            silent = f"http://127.0.0.1:{listener.getsockname()[1]}"
            urls = [silent, self.serve(problem(401)).node]
            with mock.patch("random.choice", lambda urls: urls[0]), Client(urls) as client:
                self.assertRaisesRegex(Error, r"refused \(c\)", client.call, "t", "i", "m")

    def test_streams_of_events_leave_connections_for_calls(self) -> None:
        over = threading.Event()

        class Handler(StandIn):
            def do_GET(self) -> None:
                self.wfile.write(f"HTTP/1.0 200 X\r\n\r\n{frame('1')}".encode())
                over.wait()

            def do_POST(self) -> None:
                self.rfile.read(int(self.headers["content-length"]))
                self.wfile.write(f"HTTP/1.0 200 X\r\n\r\n{line(0)}".encode())

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        client = Client(f"http://127.0.0.1:{server.server_port}", timeout_s=60)
        for end in server.server_close, server.shutdown, over.set, client.close:
            self.addCleanup(end)
        streams = [iter(client.events(0)) for _ in range(128)]
        self.assertEqual({next(stream).cursor for stream in streams}, {"1"})
        self.assertEqual(client.call("t", "i", "m").result, 1)

    def test_a_large_call_gets_more_time_after_an_attempt_that_had_too_little(self) -> None:
        class Handler(StandIn):
            def do_POST(self) -> None:
                time.sleep(0.5)
                with contextlib.suppress(OSError):
                    self.rfile.read(int(self.headers["content-length"]))
                    self.wfile.write(f"HTTP/1.0 200 X\r\n\r\n{line(0)}".encode())

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        client = Client(f"http://127.0.0.1:{server.server_port}", timeout_s=60)
        for end in server.server_close, server.shutdown, client.close:
            self.addCleanup(end)
        with mock.patch("crankworks._effort.ATTEMPT_LIMIT_S", 0.2):
            self.assertEqual(client.call("t", "i", "m", "x" * 20_000).result, 1)

    def test_a_timeout_is_followed_by_as_long_a_pause_as_overload_is(self) -> None:
        late = problem(504, "unknown", "timeout")
        with mock.patch("time.sleep") as sleep:
            self.serve(late, late, problem(503), (200, line(0))).send(CALL)
        is_long = [call.args[0] >= 0.2 for call in sleep.call_args_list]
        self.assertEqual(is_long, [True, True, False])

    def test_a_call_that_still_runs_is_sent_again_under_its_key_and_errors_name_it(self) -> None:
        saved = 202, '{"request": "r", "kernel": 0, "batch": 1}'
        client = self.serve(saved, HANG_UP, problem(503), (200, line(0)))
        self.assertEqual(client.send(CALL).result, 1)
        self.assertEqual([headers["idempotency-key"] for headers, _ in self.got], [CALL.key] * 4)
        saved_line = 200, '{"index": 0, "status": 202, ' + saved[1][1:] + "\n"
        self.assertIsInstance(self.serve(saved_line, (200, line(0))).batch([CALL])[0], Answer)
        with self.assertRaises(Error) as caught:
            self.serve(saved, problem(401)).call("t", "i", "m")
        self.assertEqual((caught.exception.outcome, caught.exception.request), ("unknown", "r"))

    def test_only_a_timeout_of_the_callers_own_ends_the_wait_for_a_running_call(self) -> None:
        replies = [(202, '{"request": "r", "kernel": 0, "batch": 1}')] * 100 + [(200, line(0))]
        slept: list[float] = []
        clock = mock.Mock(monotonic=lambda: sum(slept))
        with mock.patch("crankworks._effort.time", clock), mock.patch("time.sleep", slept.append):
            with Client(self.serve(*replies).node) as client:
                self.assertEqual(client.send(CALL).result, 1)
            with self.assertRaises(Error) as caught:
                self.serve(*replies).send(CALL)
        self.assertEqual((caught.exception.code, caught.exception.request), ("running", "r"))

    def test_a_refused_poll_says_nothing_of_the_call(self) -> None:
        with self.assertRaises(Error) as caught:
            self.serve(problem(404)).wait("r")
        self.assertEqual(caught.exception.outcome, "unknown")

    def test_a_batch_sends_again_only_what_is_unsettled(self) -> None:
        calls = [Call("t", "i", "m") for _ in range(4)]
        busy = '{"index": 3, ' + problem(503)[1][1:] + "\n"
        client = self.serve(
            (200, line(1) + busy + line(0)[:-9]),
            (200, line(1) + busy.replace("3,", "2,", 1)),
            problem(401),
        )
        ends = [end.outcome if isinstance(end, Error) else Answer for end in client.batch(calls)]
        self.assertEqual(ends, ["unknown", Answer, Answer, "refused"])
        keys = [json.loads(text)["key"] for text in self.got[2][1].splitlines()]
        self.assertEqual(keys, [calls[0].key, calls[3].key])

    def test_a_connection_is_used_again_unless_its_node_has_closed_it(self) -> None:
        ports: list[int] = []
        closed = threading.Event()

        class Handler(StandIn):
            protocol_version = "HTTP/1.1"

            def do_POST(self) -> None:
                self.rfile.read(int(self.headers["content-length"]))
                ports.append(self.client_address[1])
                status, body = (200, line(0)) if len(ports) <= 2 else problem(401)
                head = f"HTTP/1.1 {status} X\r\ncontent-length: {len(body)}\r\n\r\n"
                self.wfile.write((head + body).encode())
                if len(ports) == 2:
                    self.connection.shutdown(socket.SHUT_WR)
                    closed.set()

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        client = Client(f"http://127.0.0.1:{server.server_port}", timeout_s=180)
        for end in server.server_close, server.shutdown, client.close:
            self.addCleanup(end)
        with mock.patch("crankworks._connections.IDLE_LIMIT_S", 180):
            client.call("t", "i", "m")
            client.call("t", "i", "m")
            closed.wait()
            self.assertRaisesRegex(Error, "^refused", client.call, "t", "i", "m")
        self.assertEqual([port == ports[0] for port in ports], [True, True, False])

    def test_a_forked_child_does_not_use_its_parents_connection(self) -> None:
        ports: list[int] = []

        class Handler(StandIn):
            protocol_version = "HTTP/1.1"

            def do_POST(self) -> None:
                self.rfile.read(int(self.headers["content-length"] or 0))
                ports.append(self.client_address[1])
                head = f"HTTP/1.1 200 X\r\ncontent-length: {len(line(0))}\r\n\r\n"
                self.wfile.write((head + line(0)).encode())

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        client = Client(f"http://127.0.0.1:{server.server_port}", timeout_s=180)
        for end in server.server_close, server.shutdown, client.close:
            self.addCleanup(end)
        client.send(Call("t", "i", "m"))
        if (child := os.fork()) == 0:
            try:
                client.send(Call("t", "i", "m"))
            finally:
                os._exit(0)
        os.waitpid(child, 0)
        self.assertEqual((len(ports), len(set(ports))), (2, 2))

    def test_events_end_only_when_the_node_says_that_they_are_complete(self) -> None:
        client = self.serve((200, frame("1")), (200, frame("2") + ": end\n\n"))
        self.assertEqual([event.cursor for event in client.events(0, follow=False)], ["1", "2"])

    def test_events_resume_after_the_last_whole_frame(self) -> None:
        busy, gone = (f"event: error\ndata: {problem(status)[1]}\n\n" for status in (503, 410))
        first = frame("1") + ":\n\nid: 5\n\n" + frame("6")[:-1]
        client = self.serve((200, first), (200, frame("6") + busy), (200, gone))
        cursors = []
        with self.assertRaises(Error) as caught:
            for event in client.events(0):
                cursors.append(event.cursor)
        self.assertEqual((cursors, caught.exception.problem.status), (["1", "6"], 410))
        self.assertEqual([headers["last-event-id"] for headers, _ in self.got], [None, "5", "6"])
