"""One firm lists the actors that it may see, which is only itself, and reads every answer at once. Others' settlements then get 429 "this node is full",
or take a hundred times as long, and the node grows by about 700 MiB. (With a `prefix` of 15 KB, 1,000 such lists took 1.7 GiB more.)

Promises: D105 (if a principal has filled a queue, only it is refused), and docs/operations/security.md ("a request that is not for an actor" counts as
a hundredth of the rate).
Takes: Tidewater on 64 kernels, default limits, a token for `firm/f1/*`, and 4,000 open requests, of the 5,000 that it may have. No fault.
Cause: crates/server/src/http/lists/actors.rs has `Need::Read`, so `Allowance::admit` gives a list one place. `ask_all` then makes an operation of it
for each kernel, each with its own copy of the filter: 256,000 operations, which is more than the node's door has."""

from _secure import *

c = Secure(
    "lists-door", APP, nodes=1, kernels=64, extra=["--io-threads", "2", "--run-threads", "2"]
)
c.guard_memory(3000)
for firm in ("f1", "f2"):
    c.must(f"firm/{firm}/open", {"cash": 10**12, "holdings": {"ACME": 10**12}})
c.all_of(
    {
        "type": "contract",
        "id": f"c{i}",
        "method": "open",
        "args": {"buyer": "f1", "seller": "f2", "symbol": "ACME"},
    }
    for i in range(100_000)
)
token = c.token("firm/f1", "firm/f1/*")


def beside(path):
    before, victim, asker = (
        c.mib(),
        Victim(c, "contract/c1/settle", {"qty": 1, "price": 1}),
        Asker(c, token, path, 4000, rate=5000),
    )
    time.sleep(15)
    asker.goes_on = False
    print(f"{path} {asker.link.statuses}: {c.mib() - before:+} MiB; {victim.stop()}", flush=True)
    asker.join(30)
    assert asker.link.statuses.get(200)
    return victim


if beside("/v1/actors/firm/f1/cash").failed:
    end(2, "the control failed")
seen = beside("/v1/actors/firm")
end(
    int(seen.failed > 0),
    f"{seen.failed} of {len(seen.seen)} settlements were refused beside another principal's lists",
)
