#!/usr/bin/env python3
"""`crank what-if --check` passes a candidate that would have given other answers and other balances.

A till is to pay 100 once, and two requests overlap. The deployed method is `@isolated`, so the second ends with `write_conflict`. The candidate marks it `@overlapping`, and would pay twice.
`what-if` says that it differs in 0 deliveries. The same goes for the opposite change, which is the usual fix for such a race: "what would this fix have done?" gets "nothing".
Real clusters show first that the two modules answer differently. The control is a candidate that pays 101, and is reported.

Promise: D97. Takes: plain use.
Cause: crates/kernel/src/crank/rehearsal.rs. `rehearse` runs the candidate with the recorded task's watch, and drops the one that the candidate asks for. `Conduct` does not compare it either.
Nor does it compare the undo mark, so a candidate that drops a `keepOnFailure` passes too.
"""

from _clusters import *

SOURCE = """
import { actor, ctx, method, MARK } from "crankworks";
@actor export class Till {
  open = true;
  paid = 0;
  @method @MARK async pay(): Promise<boolean> {
    if (!this.open) return false;
    await ctx.sleep(500);
    this.open = false;
    this.paid += 100;
    return true;
  }
}
"""
modules = {
    mark: built("till", SOURCE.replace("MARK", mark), "typescript")
    for mark in ("isolated", "overlapping")
}
control = built("till", SOURCE.replace("MARK", "isolated").replace("100", "101"), "typescript")


def record(mark):
    c = Nodes(mark, nodes=1).up(modules[mark])
    first = c.call("till/t/pay", headers={"Prefer": "respond-async"})[1]["request"]
    second = c.call("till/t/pay")[0]
    answers = [c.req("GET", "/v1/requests/" + first)[0], second]
    c.do("history", "export", place(mark + "-export"))
    c.stop()
    print(f"{mark}, deployed: {answers}")
    return answers


assert record("isolated") == [200, 422] and record("overlapping") == [200, 200]


def differs(mark, name, module):
    code, said = run(NEW, "what-if", place(mark + "-export"), module, "--check", "--limit", "0")
    assert "The candidate differs in" in said, said
    print(f"{name}, tried on the history of {mark}: {said.splitlines()[0]}")
    return code != 0


if not differs("isolated", "the control", control):
    end(2, "what-if sees no difference in the control")
seen = [
    differs("isolated", "overlapping", modules["overlapping"]),
    differs("overlapping", "isolated", modules["isolated"]),
]
end(0, "what-if reports a change of isolation") if all(seen) else end(
    1, "what-if --check finds 0 differences between a module that pays once and one that pays twice"
)
