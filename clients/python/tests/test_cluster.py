"""Against a real secure cluster, which `crates/cli/tests/cluster/clients.rs` starts and harms."""

import os
import sys
import tempfile
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from unittest import mock

from crankworks import Answer, Call, Client, Read

PATIENCE_S = 180


def order(words: str) -> None:
    print(words, flush=True)
    assert sys.stdin.readline() == "done\n"


def perform(puppet: str, *script: Any) -> Call:
    return Call("puppet", puppet, "perform", script)


class OnACluster(unittest.TestCase):
    def setUp(self) -> None:
        self.client = Client(timeout_s=PATIENCE_S)
        self.addCleanup(self.client.close)

    def test_lists_and_snapshots(self) -> None:
        client = self.client
        saved = client.submit(perform("listed/1", {"Add": 1}, {"Emit": "hi"}, {"Sleep": 3_600_000}))
        snapshot = client.take_snapshot(close=True)
        page = client.logs("puppet", "listed/1")
        client.send(perform("listed/1", {"Add": 1}, {"Emit": "again"}))
        self.assertEqual(list(client.actors("puppet", prefix="listed")), ["listed/1"])
        waits = [it.waits[0]["for"] for it in client.tasks().tasks if it.request == saved.request]
        self.assertEqual(waits, ["sleep"])
        later = client.logs("puppet", "listed/1", after=page.next)
        self.assertEqual((len(page.lines), len(later.lines)), (1, 1))
        then = client.read_at(snapshot.id, "puppet", "listed/1", "peek", ["Count"])
        self.assertEqual(then.result, ["1"])
        self.assertIn(snapshot, client.snapshots())

    def test_integers_ids_and_keys_arrive_as_they_are(self) -> None:
        for id in ["..", "a/b?c#d %2F+é\u2028"]:
            script = [{"Put": [2**64 - 1, id]}, {"Add": -(2**63)}, {"Emit": id}, "Count"]
            call = Call("puppet", id, "perform", script, key=f"clé {len(id)}")
            answer = self.client.send(call)
            self.assertEqual(answer.result, [str(-(2**63))])
            self.assertEqual(self.client.batch([call]), [answer])
            peek = Read("puppet", id, "peek", [{"Get": 2**64 - 1}], min_batch=answer.batch)
            self.assertEqual(self.client.send(peek).result, [id])
            self.assertIn(answer.kernel, self.client.kernels())
            events = self.client.events(answer.kernel, id=id, follow=False)
            self.assertEqual([event.topic for event in events], [id])
            self.assertEqual(list(events), [])
            feed = self.client.feed("puppet", id, follow=False)
            self.assertEqual([(it.topic, it.request) for it in feed], [(id, answer.request)])
            self.assertEqual(list(feed), [])

    def test_a_key_with_quotes_is_the_same_alone_and_in_a_batch(self) -> None:
        call = Call("puppet", "q", "perform", [{"Add": 1}, "Count"], key='"é\\\\"')
        self.assertEqual([self.client.send(call)], self.client.batch([call]))
        self.assertEqual(self.client.look_up("puppet", "q", call.key), self.client.send(call))
        self.assertIsNone(self.client.look_up("puppet", "q", call.key, principal="another"))
        request = self.client.send(call).request or ""
        self.assertEqual(self.client.trace(request)["deliveries"][0]["request"], request)

    def test_a_certificate_is_read_however_it_was_saved(self) -> None:
        pem = Path(os.environ["CRANK_CA_CERT"]).read_text() + "Zürich\n"
        with tempfile.TemporaryDirectory() as home, mock.patch.dict(os.environ, HOME=home):
            for encoding in "utf-8-sig", "utf-16", "latin-1":
                Path(home, "ca.pem").write_text(pem, encoding, newline="\r\n")
                with Client(ca_cert="~/ca.pem", timeout_s=PATIENCE_S) as client:
                    self.assertEqual(len(client.kernels()), 2)

    def test_a_long_batch_keeps_its_order(self) -> None:
        reads = [Read("puppet", "b", "peek", [{"Get": n % 7}]) for n in range(3000)]
        self.client.send(perform("b", *({"Put": [n, str(n) * 2000]} for n in range(7))))
        results = [end.result for end in self.client.batch(reads) if isinstance(end, Answer)]
        self.assertTrue(results == [[str(n % 7) * 2000] for n in range(3000)])

    def test_each_call_and_event_happens_once_while_nodes_are_killed(self) -> None:
        client, stop = self.client, threading.Event()
        counts: list[int] = []
        heard: list[str] = []

        def work(at_once: int) -> None:
            while not stop.is_set():
                # The sleep keeps most calls saved but unanswered, which is when a kill hurts.
                script = {"Add": 1}, "Count", {"Emit": "added"}, {"Sleep": 30}
                calls = [perform("k", *script) for _ in range(at_once)]
                for end in client.batch(calls) if at_once > 1 else [client.send(calls[0])]:
                    assert isinstance(end, Answer), end
                    counts.append(int(end.result[0]))

        def listen() -> None:
            for event in client.events(kernel, after="0", id="k"):
                if event.topic == "end":
                    return
                heard.append(event.cursor)

        def goes_on() -> None:
            enough, deadline = len(counts) + 200, time.monotonic() + PATIENCE_S
            while min(len(counts), len(heard)) < enough and not any(job.done() for job in jobs):
                self.assertLess(time.monotonic(), deadline)
                time.sleep(0.01)

        kernel = client.kernel_of("puppet", "k")
        with ThreadPoolExecutor(6) as pool:
            jobs = [pool.submit(listen), *(pool.submit(work, n) for n in (1, 1, 1, 1, 20))]
            try:
                for _ in range(3):
                    goes_on()
                    order(f"kill {client.node}")
                    goes_on()
                    order("restart")
            finally:
                stop.set()
                failures = [job.exception() for job in jobs[1:]]
                client.send(perform("k", {"Emit": "end"}))
        self.assertEqual([jobs[0].exception(), *failures], [None] * 6)
        self.assertEqual(sorted(counts), list(range(1, len(counts) + 1)))
        self.assertEqual(client.read("puppet", "k", "peek", ["Count"]).result, [str(len(counts))])
        emitted = client.events(kernel, id="k", topic="added", follow=False)
        self.assertEqual(heard, [event.cursor for event in emitted])
        self.assertEqual(len(heard), len(counts))
