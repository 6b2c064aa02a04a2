"""A close succeeds, says "No trade was open", and its `balances` lack 1,000 of the 2,000 cash.

Promise: D139, and docs/operations/closing.md: once a handler has changed an amount, it and all that it causes are a trade.
Takes: no fault. A handler winds an account up: `ctx.destroy()` takes its amounts, and then it calls the heir to credit them.
The debit comes first, as the manual asks, so this is not the known case of a credit that is sent before its debit.
Cause: crates/kernel/src/crank/writer.rs, `destroy`. It knows that "its amounts go with it", but calls only `note_effect`, and never
sets `has_changed_escrow`. So inspect/in_flight.rs counts neither the handler nor its call.
Control: the same handler, with an `apply` of the whole balance before the destroy."""

import sys, os

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from _acct import *

c = Live("destroy", app(), nodes=3, kernels=2, extra=FEW_THREADS)


def story(name, take):
    old, heir = c.on("acct", 0, name + "-old"), c.on("acct", 1, name + "-heir")
    for id in old, heir:
        assert run(c, id, [O("deposit", n=1000), O("add", n=1)])[0] == 200
    before = closed(c, name + "-monday")[1]
    # The heir waits for a word, only so that the close surely comes between the two halves.
    r = run(
        c,
        old,
        [*take, O("call", to=heir, sub=[O("wait", n=2, ms=120000), O("apply", n=1000)])],
        headers={"Prefer": "respond-async"},
    )
    if r[0] == 422:
        print(name, "is refused:", r[1]["detail"])
        return 0
    assert r[0] == 202, r
    said, during = closed(c, name + "-tuesday")
    c.must(f"acct/{heir}/bump", 1)
    assert until(lambda: c.req("GET", "/v1/requests/" + r[1]["request"])[0] != 202, 20)
    after = closed(c, name + "-wednesday")[1]
    assert after == before, (before, after)
    print(f"{name}: cash {before}, then {during}, then {after}\n  {said[:200]}")
    return (during or before) - before


if story("control", [O("apply", n=-1000), O("destroy")]):
    end(2, "the control's close is off")
off = story("destroy", [O("destroy")])
end(1, f"a close succeeded, and its cash is off by {off}") if off else end(
    0, "no close showed half of the trade"
)
