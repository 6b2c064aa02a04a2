#!/usr/bin/env python3
"""A healthy server takes 17 s to make a report. `ctx.fetch` with its default timeout of 30 s never gets it: the node hangs up after 15 s, asks again, hangs up again,
and the call fails with `timeout`. No page says that an answer must come within half of the timeout.
Promise: N133 and docs/guide/outside.md (a call lasts "until the call's timeout: 30 seconds by default"), N219 (up to ten minutes, of which only five can be used).
Takes: plain use.
Cause: crates/server/src/outbound/attempts.rs, `Call::attempt`, drops an attempt at `patience / 2`, where it could leave it open beside the next."""

from _clients import *
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

APP = """import { actor, ctx, method, overlapping } from "crankworks";
@actor export class Reader { @method @overlapping async get(url: string): Promise<number> { return (await ctx.fetch(url)).status; } }"""
asked = []


class Slow(BaseHTTPRequestHandler):
    def do_GET(s):
        asked.append(s.path)
        time.sleep(int(s.path[1:]))
        s.send_response(200)
        s.send_header("Content-Length", "0")
        s.end_headers()

    def log_message(*_):
        pass


ThreadingHTTPServer.handle_error = lambda *_: None
spawn(ThreadingHTTPServer(("127.0.0.1", 18160), Slow).serve_forever)
c = Live(
    "slow-answer",
    built("readers", APP, "typescript"),
    nodes=1,
    extra=["--allow-outbound", "http://127.0.0.1:18160"],
)


def get(seconds):
    try:
        told = (
            crankworks.Client(c.url())
            .call("reader", "a", "get", f"http://127.0.0.1:18160/{seconds}")
            .result
        )
    except crankworks.Error as error:
        assert error.outcome == "failed", error
        told = str(error)
    print(
        f"an answer after {seconds} s: {told}; the server was asked {asked.count(f'/{seconds}')} times",
        flush=True,
    )
    return told


with ThreadPoolExecutor() as pool:
    control, slow = pool.map(get, (12, 17))
if control != 200:
    end(2, "the quicker answer was not heard")
end(0, "the answer was heard") if slow == 200 else end(
    1, "a server that answers in 17 s cannot be called with a timeout of 30 s"
)
