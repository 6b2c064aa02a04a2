"""K77. An operator's `retry` of a stalled chain of transfers takes back only one link, though the funds for all are there.

a pays b, b pays c, and c spends the money. The request fails, and both undos are refused. c is given 100, and the incident is retried once.
Promise: D49 and D22. Takes: an operator's retry. Cause: crates/kernel/src/commands/remedy.rs, `resolve`. It sends all failed undos at once.
"""

from _money import *

c = Money("k77")


def attempt(t, is_chain):
    a, b, z = (it + t for it in "abc")
    deal = c.on("deal", 0, f"d{t}-")
    for firm in (a, b, z):
        c.must(f"firm/{firm}/open", {"cash": 100 * (firm == a)})
    request = c.begin(f"deal/{deal}/both", [[a, b, "cash", 100], [b, z, "cash", 100], False])
    c.must(f"firm/{z}/change", {"cash": -100})
    c.must(f"deal/{deal}/decide", False)
    assert c.outcome(request)[0] == "stalled"
    incident = lambda: next(
        (
            it
            for it in c.req("GET", "/v1/kernels/0/stalled")[1]["stalled"]
            if it["request"] == request
        ),
        {"repairs": [], "failed_undos": []},
    )
    assert len(incident()["failed_undos"]) == 2
    for firm in [z] if is_chain else [b, z]:
        c.must(f"firm/{firm}/deposit", {"cash": 100})
    for retries in (1, 2, 3):
        r = c.req(
            "POST",
            f"/v1/kernels/0/incidents/{incident()['number']}/resolve",
            {"remedy": "retry", "key": str(retries)},
        )
        assert r[0] == 200, r
        if until(lambda: c.cash(a) == 100, 5):
            break
    print(
        f"the older undo needs the newer one's funds={is_chain}: a has {c.cash(a)} after {retries} retries"
    )
    return retries


if attempt("0", False) != 1:
    end(2, "the control failed")
retries = attempt("1", True)
end(0, "one retry took both back") if retries == 1 else end(
    1, f"a chain of 2 transfers needed {retries} retries"
)
