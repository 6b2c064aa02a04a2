#!/usr/bin/env python3
"""A TypeScript actor posts to a server, whose answer is 150 KB of ordinary JSON. `response.json()` runs out of fuel, which cannot be caught, and the request stalls.
`JSON.parse(response.text)` reads the same answer.
Promise: N219 (a call to another server may have 256 KiB each way).
Takes: plain use.
Cause: crates/typescript/sdk/fetch.ts, `FetchResponse.json`, runs a regular expression with a callback over every string and number, even if no number is large."""

from _clients import *
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

APP = """import { actor, ctx, method, overlapping } from "crankworks";
@actor export class Poster {
  @method @overlapping async parsed(url: string): Promise<number> { return JSON.parse((await ctx.fetch(url, { method: "POST" })).text).length; }
  @method @overlapping async json(url: string): Promise<number> { return (await ctx.fetch(url, { method: "POST" })).json<unknown[]>().length; }
}"""


class Rows(BaseHTTPRequestHandler):
    def do_POST(s):
        body = json.dumps(
            [
                {"id": i, "symbol": "ACME", "price": 10.5, "ok": True}
                for i in range(int(s.path[1:]))
            ],
            separators=(",", ":"),
        ).encode()
        s.send_response(200)
        s.send_header("Content-Length", str(len(body)))
        s.end_headers()
        s.wfile.write(body)

    def log_message(*_):
        pass


spawn(ThreadingHTTPServer(("127.0.0.1", 18160), Rows).serve_forever)
c = Live(
    "response-json",
    built("posters", APP, "typescript"),
    nodes=1,
    extra=["--allow-outbound", "http://127.0.0.1:18160"],
)


def works(method, rows):
    told = c.call(f"poster/a/{method}", f"http://127.0.0.1:18160/{rows}")
    print(f"{method}, {rows} rows:", brief(told))
    assert told[0] in (200, 422, 500)
    return told[1].get("result") == rows


if not (works("json", 500) and works("parsed", 3000)):
    end(2, "a short answer, or `JSON.parse`, does not work")
end(0, "the answer was read") if works("json", 3000) else end(
    1,
    "`response.json()` runs out of fuel on 150 KB that `JSON.parse` reads, and the request stalls",
)
