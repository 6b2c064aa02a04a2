#!/usr/bin/env python3
"""A call is saved and waits in its actor's queue. It gets 504, its look-up gets 404, and it runs later (D136, N123, D130).

Control: a call that has begun, and sleeps; and the same keys once their calls have ended.
"""

import json, time

from _stage import cluster, judge, typescript_app

SOURCE = """
import { actor, ctx, method, overlapping } from "crankworks";
@actor export class Till {
  total = 0;
  @method add(turns: number): number { let x = 0; for (let i = 0; i < turns; i++) x += i % 7; this.total += x < 0 ? 0 : 1; return this.total; }
  @method @overlapping async nap(): Promise<void> { await ctx.sleep(600000); }
}
"""
CALLS = 60


def story() -> str | None:
    app, c = typescript_app("shop", SOURCE), cluster()
    c.deploy(app)
    assert (
        c.req(
            "POST",
            "/v1/actors/till/s/nap",
            headers={"Idempotency-Key": "nap", "Prefer": "respond-async"},
        )[0]
        == 202
    )
    assert c.req("GET", "/v1/keys/till/s/nap")[0] == 202
    lines = [
        {
            "type": "till",
            "id": "t",
            "method": "add",
            "args": 200000,
            "key": f"order-{n}",
            "wait_ms": 300,
        }
        for n in range(CALLS)
    ]
    answers = [
        json.loads(it)
        for it in c.req("POST", "/v1/batch", "\n".join(map(json.dumps, lines)))[1].splitlines()
    ]
    key = (
        f"/v1/keys/till/t/order-{max(it['index'] for it in answers if it['status'] in (202, 504))}"
    )
    busy = c.req("GET", key)
    assert c.req("POST", "/v1/vats/pause", {"vat": "till/t"})[0] == 200
    c.stop()
    c.start()
    assert c.ready()
    paused = c.req("GET", key)
    assert c.req("POST", "/v1/vats/resume", {"vat": "till/t"})[0] == 200
    time.sleep(8)
    ended = c.req("GET", key)
    print(
        "the call:",
        answers[-1],
        "\nbusy:",
        busy,
        "\npaused and restarted:",
        paused,
        "\nat the end:",
        ended,
    )
    return (
        "a saved call is 'never admitted', and then runs"
        if 404 in (busy[0], paused[0]) and ended[0] == 200
        else None
    )


judge(story)
