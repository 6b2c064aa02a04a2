"""Plays the same steps on several tills, with `crank rules 3` at another place for each."""

import os
import signal
import time
from typing import NamedTuple

import lib
from kit import Live, built, end, until

PREVIOUS = os.path.abspath(os.environ.get("CRANK_PREVIOUS", "target/release/crank-96095e44"))
ASYNC = {"Prefer": "respond-async"}
SOURCE = """
import { actor, ctx, ensure, internal, method, overlapping, view } from "crankworks";

@actor
export class Till {
  jammed = false;
  constructor(public cash: number) {}
  @method static open(cash: number): Till {
    return ctx.undoBy(ctx.me(Till).drop(), () => new Till(cash));
  }
  @method drop(): void { ctx.destroy(); }
  @internal close(): void { ctx.undoBy(ctx.me(Till).open(this.cash), () => ctx.destroy()); }
  @internal debit(): void { ctx.undoBy(ctx.me(Till).add(100), () => (this.cash -= 100)); }
  @internal add(cash: number): void { ensure(!this.jammed, "jammed"); this.cash += cash; }
  @method jam(): void { this.jammed = true; }
  @method timer(): void { ctx.after(1, ctx.me(Till).add(-100)); }
  @method @overlapping async fee(): Promise<void> {
    ensure(this.cash >= 100, "short");
    await ctx.actor(Deal, ctx.id).approval();
    this.cash -= 100;
  }
  @view balance(): number { return this.cash; }
}

/** One request, which does as it is told to the till of the same id. */
@actor
export class Deal {
  orders: string[] = [];
  @method tell(order: string): void { this.orders.push(order); }
  @internal @overlapping async approval(): Promise<void> {
    await ctx.waitUntil(() => this.orders.includes("approve"), 600_000);
  }
  @method @overlapping async run(): Promise<void> {
    const till = ctx.actor(Till, ctx.id);
    for (let i = 0; await ctx.waitUntil(() => this.orders.length > i, 600_000); i++) {
      const order = this.orders[i];
      ensure(order != "fail", "planned");
      if (order == "debit") await till.debit();
      if (order == "close") await till.close();
      if (order == "open") await till.open(7000);
    }
  }
}
"""


class End(NamedTuple):
    """The deal's outcome, if it has ended, and the till's cash, if it exists."""

    outcome: str | None
    cash: int | None


def take(cluster: Live, till: str, step: str) -> None:
    if step.startswith("deal:"):
        cluster.must(f"deal/{till}/tell", step.removeprefix("deal:"))
    elif step == "retry":
        for kind in ("stalled", "dead-letters"):
            for it in cluster.req("GET", f"/v1/kernels/0/{kind}")[1][kind.replace("-", "_")]:
                if till in str(it):
                    path = f"/v1/kernels/0/incidents/{it['number']}/resolve"
                    cluster.req("POST", path, {"remedy": "retry"})
    else:
        argument = 5000 if step == "open" else None
        answer = cluster.call(f"till/{till}/{step}", argument, headers=ASYNC)
        assert answer[0] in (200, 202), answer
    time.sleep(0.3)


def play(name: str, *stories: str) -> list[End]:
    """Each till begins with 1,000. In its story, `|` stands for the upgrade and the switch."""
    if not os.path.exists(PREVIOUS):
        end(2, "it needs the program of 96095e44, in CRANK_PREVIOUS")
    app = built("switch", SOURCE, "typescript", PREVIOUS)
    newest, lib.BIN = lib.BIN, PREVIOUS
    cluster = Live(name, app)
    tills = {f"story{number}": it.split("|") for number, it in enumerate(stories)}
    requests = {}
    for till, (before, _) in tills.items():
        cluster.must(f"till/{till}/open", 1000)
        requests[till] = cluster.call(f"deal/{till}/run", headers=ASYNC)[1]["request"]
        for step in before.split():
            take(cluster, till, step)
    lib.BIN = newest
    for node in (1, 2, 3):
        cluster.stop(node, sig=signal.SIGTERM)
        cluster.start(node)
        assert cluster.ready()
    assert until(lambda: cluster.crank("rules", "3")[0] == 0, 30)
    ends = []
    for till, (before, after) in tills.items():
        for step in after.split():
            take(cluster, till, step)
        deal = cluster.req("GET", f"/v1/requests/{requests[till]}")[1]
        status, balance = cluster.req("GET", f"/v1/actors/till/{till}/balance")
        assert status in (200, 422), balance
        ends.append(End(deal.get("outcome"), balance.get("result")))
        print(f"{before}|{after}: {ends[-1]} {deal.get('detail', '')}", flush=True)
    return ends
