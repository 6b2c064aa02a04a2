"""A bank on loopback that deduplicates by key and follows a script, and an actor that pays there."""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from _stage import cluster, typescript_app

SOURCE = """
import { actor, ctx, method, overlapping } from "crankworks";
@actor export class Till {
  /** As is usual, it renews its credentials and tries again after a 401. */
  @method @overlapping async pay(): Promise<number> {
    const first = await ctx.fetch("http://127.0.0.1:8800/charges", { json: 100, timeoutMs: 5000 });
    if (first.status !== 401) return first.status;
    return (await ctx.fetch("http://127.0.0.1:8800/charges", { json: 100, timeoutMs: 5000 })).status;
  }
}
"""
CHARGE_AND_HANG_UP = 0


class Bank:
    def __init__(self) -> None:
        self.script: list[int] = []
        self.charges: set[str] = set()
        bank = self

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                self.rfile.read(int(self.headers["content-length"]))
                status = bank.script.pop(0) if bank.script[1:] else bank.script[0]
                if status in (CHARGE_AND_HANG_UP, 200):
                    bank.charges.add(self.headers["idempotency-key"])
                if status != CHARGE_AND_HANG_UP:
                    self.send_response_only(status)
                    self.end_headers()

        threading.Thread(
            target=ThreadingHTTPServer(("127.0.0.1", 8800), Handler).serve_forever, daemon=True
        ).start()
        self.cluster = cluster(1, extra=["--allow-outbound", "http://127.0.0.1:8800"])
        self.cluster.deploy(typescript_app("shop", SOURCE))

    def pay(self, *script: int) -> tuple[dict[str, Any], int]:
        """The client's answer and the number of charges, if the bank gives these statuses in turn, and then the last."""
        self.script, self.charges = list(script), set()
        answer = self.cluster.req("POST", "/v1/actors/till/t/pay")[1]
        print(
            script,
            {it: answer[it] for it in ("result", "outcome", "detail") if it in answer},
            "charges:",
            len(self.charges),
        )
        return answer, len(self.charges)
