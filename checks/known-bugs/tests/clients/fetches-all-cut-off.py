#!/usr/bin/env python3
"""A healthy payment server answers every request after 1 s, however many come. An actor charges it as the guide shows, with a timeout of 3 s and a refund as its undo.
At 100 payments a second all succeed. At 160 a second, after some seconds, NONE does: the server carries out every charge, the node hangs up on each before its answer,
does the same to each refund, and thousands of requests end as `stalled`. It begins with under 400 calls open, where docs/limits.md allows about 1,000.
Promise: N219 and docs/limits.md ("About 1,000 small ones. Further ones wait, or are `unsent`"), N212 (overload gets a refusal), N133.
Takes: plain use, at over 128 calls under way from one node to one server. With the default timeout of 30 s it takes a slower server.
Cause: crates/server/src/outbound/attempts.rs, `Attempts::make`. A call waits in order for one of `ATTEMPTS_EACH_ORIGIN` turns until its deadline, and is then sent however little
time is left. So the line grows until every call gets its turn too late to be answered, and stays so. No page names that bound."""

from _clients import *
import asyncio, collections

APP = """
use std::time::Duration;
use crankworks::{Context, Result};
#[crankworks::state]
#[derive(Default)]
pub struct Invoice {}
#[crankworks::actor(vats = 64)]
impl Invoice {
    #[public] #[overlapping]
    async fn collect(ctx: Context<Self>) -> Result<()> {
        let url = format!("http://127.0.0.1:18160/charges/{}", ctx.id());
        ctx.fetch("PUT", &url).timeout(Duration::from_secs(3)).undo_by(ctx.me().refund(url)).await?.success().map(drop)
    }
    #[internal] #[overlapping]
    async fn refund(ctx: Context<Self>, url: String) -> Result<()> {
        ctx.fetch("DELETE", &url).timeout(Duration::from_secs(3)).await?.success().map(drop)
    }
}
crankworks::app!("invoices": Invoice);
"""
SECONDS, seen = 25, collections.defaultdict(set)


async def serve(reader, writer):
    try:
        while head := (await reader.readuntil(b"\r\n\r\n")).decode().split():
            seen[head[0]].add(head[1])
            await asyncio.sleep(1)
            writer.write(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n")
    except (OSError, EOFError):
        writer.close()


async def listen():
    await (await asyncio.start_server(serve, "127.0.0.1", 18160, backlog=4096)).serve_forever()


spawn(lambda: asyncio.run(listen()))
c = Live(
    "fetches-cut-off",
    built("invoices", APP),
    nodes=3,
    kernels=1,
    extra=["--allow-outbound", "http://127.0.0.1:18160"],
)


def run(rate):
    """The outcomes of all payments, and of those of the last ten seconds."""
    seen.clear()
    outcomes, threads, began = {}, [], time.time()

    def pay(n):
        status, answer = c.call(f"invoice/{rate}-{n}/collect")
        outcomes[n] = {200: "paid", 202: "running", 0: "unknown"}.get(status) or answer["outcome"]

    for n in range(rate * SECONDS):
        time.sleep(max(0, began + n / rate - time.time()))
        threads.append(spawn(pay, n))
    assert time.time() - began < SECONDS * 1.1, "this machine cannot keep up the rate"
    for thread in threads:
        thread.join()
    whole, late = (
        collections.Counter(outcomes.values()),
        collections.Counter(it for n, it in outcomes.items() if n >= rate * (SECONDS - 10)),
    )
    print(
        f"{rate} a second: {dict(whole)}; in the last 10 s {dict(late)}; the server made {len(seen['PUT'])} charges and {len(seen['DELETE'])} refunds",
        flush=True,
    )
    return whole, late


if set(run(100)[0]) != {"paid"}:
    end(2, "payments failed at the lower rate")
whole, late = run(160)
if late["paid"] < 500 or whole["stalled"] > 100:
    end(
        1,
        f"{late['paid']} of the last 1,600 payments succeeded, and {whole['stalled']} requests stalled, against a healthy server",
    )
end(0, "payments went on, and the surplus waited or was turned away")
