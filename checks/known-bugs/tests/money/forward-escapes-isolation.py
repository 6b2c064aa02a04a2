"""Two withdrawals of 100 from a wallet of 100 both get 200, and leave -100, although both of the wallet's methods are `#[isolated]`.

`withdraw` checks the cash, and hands over to `pay_out` of the same wallet, which waits for approval and then subtracts.
If it awaits that call, the second withdrawal fails with `write_conflict`. If it writes `.forward()` instead, both are paid.

Promise: N31 and N29. docs/guide/sdk.md: "A method that an isolated one calls on its own actor is isolated too", and a call is awaited, sent or forwarded.
Takes: plain use.
Cause: crates/kernel/src/tasks/isolation.rs, `inherit`. It finds the watch through the task that waits for the reply. A forwarder has ended, and its `Handover` has no watch.
"""

from _money import *

c = Money("forward-escapes-isolation")


def attempt(t, forwards):
    c.must(f"wallet/{t}/open", 100)
    answers = [
        c.call(f"wallet/{t}/withdraw", [t, forwards], headers={"Prefer": "respond-async"})
        for _ in range(2)
    ]
    requests = [it[1]["request"] for it in answers]
    waiting = lambda: sum(
        it["actor"] == f"deal/{t}" for it in c.req("GET", "/v1/tasks")[1]["tasks"]
    )
    assert until(
        lambda: (
            waiting() + sum(c.req("GET", f"/v1/requests/{it}")[0] == 422 for it in requests) == 2
        ),
        20,
    )
    c.must(f"deal/{t}/decide", True)
    outcomes = [c.outcome(it) for it in requests]
    cash = c.read(f"wallet/{t}/funds")[0]
    print(f"forwards={forwards}: {outcomes}; the wallet has {cash}")
    return sum(it[0] == "ok" for it in outcomes), cash


if attempt("a", False) != (1, 0):
    end(2, "the control failed")
paid, cash = attempt("b", True)
end(0, "at most one was paid") if (paid, cash) in ((1, 0), (0, 100)) else end(
    1, f"{paid} withdrawals of 100 were confirmed, and a wallet of 100 has {cash}"
)
