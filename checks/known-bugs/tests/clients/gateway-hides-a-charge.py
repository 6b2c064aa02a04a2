#!/usr/bin/env python3
"""A payment server behind its gateway makes a charge and crashes before it answers. The gateway says 502 or 504 to that attempt, and 503 to the repeats. The actor gets a
plain 503, "try later". It tries later, under a new key, and pays twice. With 429 in place of 503, or with no gateway, it gets `timeout`: "it may have been carried out".
Promise: N136 (a call fails with `timeout` if an earlier attempt's answer was lost). This is what retry-after-hides-a-charge left open.
Takes: one crash of another server that has a load balancer in front of it, and an outage longer than the call's timeout, or a long `Retry-After`.
Cause: crates/server/src/outbound/attempts.rs, `Attempts::make`. A 502 or 504 does not set `has_lost_an_answer`, and casts doubt only on a later 4xx."""

from _clients import *
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
import collections

APP = """
use std::time::Duration;
use crankworks::{Context, Result};
#[crankworks::state]
#[derive(Default)]
pub struct Payer {}
#[crankworks::actor]
impl Payer {
    #[public] #[overlapping]
    async fn pay(ctx: Context<Self>, url: String) -> Result<Vec<String>> {
        let mut told = Vec::new();
        loop {
            let answer = ctx.fetch("POST", &url).timeout(Duration::from_secs(2)).await;
            told.push(answer.as_ref().map_or_else(|error| format!("{:?}", error.kind()), |it| it.status().to_string()));
            if !answer.is_ok_and(|it| matches!(it.status(), 429 | 503)) { return Ok(told); }
            ctx.sleep(Duration::from_secs(3)).await;
        }
    }
}
crankworks::app!("payers": Payer);
"""
charges, crashed = collections.defaultdict(set), {}


class Gateway(BaseHTTPRequestHandler):
    def do_POST(s):
        _, first, meanwhile = s.path.split("/")
        status = (
            first
            if s.path not in crashed
            else meanwhile
            if time.time() < crashed[s.path] + 2.5
            else "200"
        )
        if status != meanwhile:
            charges[s.path].add(s.headers["idempotency-key"])
            crashed.setdefault(s.path, time.time())
        if status != "silence":
            s.send_response(int(status))
            s.send_header("Content-Length", "0")
            s.end_headers()

    def log_message(*_):
        pass


spawn(ThreadingHTTPServer(("127.0.0.1", 18160), Gateway).serve_forever)
c = Live(
    "gateway-charge",
    built("payers", APP),
    nodes=1,
    extra=["--allow-outbound", "http://127.0.0.1:18160"],
)


def pay(first, meanwhile):
    path = f"/{first}/{meanwhile}"
    told = c.must("payer/a/pay", "http://127.0.0.1:18160" + path)
    print(
        f"{first}, then {meanwhile}: the actor was told {told}, and {len(charges[path])} charges were made",
        flush=True,
    )
    return len(charges[path])


if (pay("silence", 503), pay(504, 429)) != (1, 1):
    end(2, "the cases that were mended pay twice")
end(1, "a 503 hid a charge whose answer was lost, and the actor paid twice") if max(
    pay(502, 503), pay(504, 503)
) > 1 else end(0, "the actor was told of the doubt")
