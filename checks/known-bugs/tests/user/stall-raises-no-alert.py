"""A request stalls, so the books do not balance, and no metric changes: `CrankRequestStalled` never fires, no node logs anything, and
`crank status` is green. That is so whenever no client is waiting at that moment: after `--async`, `submit`, a 202 or a broken connection.

Promise: N151, "every listed alert fires for its fault". The alert says "A request has failed midway, and waits for an operator".
Takes: plain use. Cause: deploy/prometheus/alerts.yml watches `crank_requests_total{outcome="stalled"}`, which counts answers at the
door (crates/server/src/metrics/mod.rs), not stalls. Nothing that a kernel does is counted."""

from kit import *
import re

TS = """
import { actor, ctx, ensure, method, overlapping } from "crankworks";
@actor
export class Wallet {
  cash = 100;
  @method @overlapping async pay(ms: number): Promise<void> {
    this.cash -= 10;
    await ctx.sleep(ms);
    ensure(false, "the bank said no");
  }
}
"""
c = Live("stall-alert", built("stalls", TS, "typescript"), nodes=3, kernels=2)


def signs():
    """The sum of all series that speak of stalls or incidents, at all nodes."""
    lines = [line for n in (1, 2, 3) for line in c.req("GET", "/metrics", n=n)[1].splitlines()]
    return sum(
        float(line.split()[-1])
        for line in lines
        if not line.startswith("#") and re.search("stall|incident", line)
    )


def stall(label, ms, **more):
    before, listed = signs(), c.incidents()
    status = c.call(f"wallet/{ms}/pay", ms, **more)[0]
    assert until(lambda: c.incidents() > listed, 20)
    until(lambda: signs() > before, 16)
    print(f"{label}: {status}, an incident is listed, and the metrics rose by {signs() - before}")
    return signs() > before


if not stall("control, a client waits for the end", 100):
    end(2, "the control failed")
seen = (
    stall("sent with respond-async", 200, headers={"Prefer": "respond-async"}),
    stall("a plain call that fails after 11 s", 11000),
)
print(
    "crank status:",
    c.crank("status")[1].splitlines()[-2],
    "| log lines about it:",
    sum(open(f"{c.dir}/n{n}.log").read().count("stalled") for n in (1, 2, 3)),
)
end(0, "every stall shows in the metrics") if all(seen) else end(
    1, f"{seen.count(False)} of 2 stalled requests changed no metric, so no alert fires"
)
