#!/usr/bin/env python3
"""The trace of a request from before `crank upgrade` leaves out the repairs and the cancel that came after it, and exits with 0.

One request leaves a dead letter, which is to add 5. Another sleeps. After the upgrade the operator retries the letter, which adds the 5, and the sleeper is cancelled.
The first trace shows only the failed delivery, so an auditor concludes that the 5 never arrived. The second says that the request "has no outcome here", and that its sleep is still pending.
The control does the same with no upgrade, and both traces are whole. The manual has operators make old tasks' undos by hand after an upgrade, so such repairs are to be expected.

Promises: D96, D142 and N61. docs/operations/auditing.md: a trace "follows calls, timers and operators' repairs". Takes: an incident or a task that is open at the upgrade.
Cause: crates/cli/src/audit/earlier_trace.rs, `JoinedTrace::extend`, follows only the old trace's pending messages across the seam, and not its incidents or waiting tasks.
"""

from _clusters import *

MAX = 2**63 - 1


def traces(name, is_upgraded):
    c = (
        Nodes(name + "-5", OLD).up("target/apps/format-5/probe.wasm")
        if is_upgraded
        else Nodes(name).up(PROBE)
    )
    c.must("puppet/payee/perform", [{"Add": MAX}])
    payment = c.call("puppet/payer/perform", [{"Send": ["payee", [{"Add": 5}]]}])[1]["request"]
    sleeper = c.call(
        "puppet/sleeper/perform", [{"Sleep": 3_600_000}], headers={"Prefer": "respond-async"}
    )[1]["request"]
    letters = lambda: c.req("GET", "/v1/kernels/0/dead-letters")[1]["dead_letters"]
    assert until(letters, 10)
    if is_upgraded:
        c.stop(sig=signal.SIGTERM)
        c = c.upgraded(name).up()
    c.must("puppet/payee/perform", [{"Add": -MAX}])
    c.do("incidents", "retry", f"0:{letters()[0]['number']}")
    c.do("cancel", sleeper)
    assert (
        until(lambda: c.read("puppet/payee/peek?args=%5B%22Count%22%5D") == ["5"], 10)
        and c.req("GET", "/v1/requests/" + sleeper)[1]["outcome"] == "failed"
    )
    c.do("history", "export", place(name + "-export"))
    c.stop()

    def trace(request):
        return json.loads(
            subprocess.run(
                [NEW, "trace", place(name + "-export"), request, "--json"],
                capture_output=True,
                check=True,
            ).stdout
        )

    seen = (
        sum(
            it["state"]["before"] != it["state"]["after"]
            for it in trace(payment)["deliveries"]
            if it["message"].get("actor") == "puppet/payee"
        ),
        trace(sleeper)["outcome"],
        len(trace(sleeper)["pending"]),
    )
    print(
        f"{name}: the payment's trace has {seen[0]} writes at the payee; the cancelled request's has the outcome {seen[1]}, and {seen[2]} pending",
        flush=True,
    )
    return seen[0] == 1 and seen[1] is not None


if not traces("control", False):
    end(2, "the traces are not whole without an upgrade either")
end(0, "both traces are whole") if traces("upgraded", True) else end(
    1, "a trace across the upgrade omits a repair that paid 5, or calls a cancelled request pending"
)
