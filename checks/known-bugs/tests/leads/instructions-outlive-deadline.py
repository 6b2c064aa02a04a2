"""In examples/instructions, an instruction with a deadline of 5 s is still `netting` 15 s after it, and then settles with cash that was paid in only then.

Promise: the example's own: "One that has not settled by its deadline ends as `expired`", and "The first cycle to end after this is its last".
Takes: plain use: 500 earlier entries of its batch that lack funds. The control has 3.
Cause: examples/instructions/src/batch.rs, `net`, looks only at the first TRADES_MAX entries, and checks the deadline only of those that it leaves out.
"""

from _leads import *
from concurrent.futures import ThreadPoolExecutor
import re

text = lambda name: open(f"examples/instructions/src/{name}.rs").read()
c = Leads(
    "instructions",
    built(
        "instructions",
        re.sub(r"(?m)^mod (\w+);", lambda m: f"mod {m[1]} {{\n{text(m[1])}}}", text("lib")),
    ),
    kernels=1,
)


def attempt(t, ahead):
    for firm in "ada", "bob", "cy":
        c.must(f"firm/{t}{firm}/open", {"ACME": 10000})

    def agree(id, buyer, seconds):
        request = c.begin(
            f"instruction/{t}{id}/submit",
            {
                "trade": {
                    "buyer": t + buyer,
                    "seller": t + "bob",
                    "symbol": "ACME",
                    "shares": 1,
                    "cash": 100,
                },
                "seconds": seconds,
                "batch": t,
            },
        )
        for firm in buyer, "bob":
            c.must(f"firm/{t}{firm}/affirm", f"{t}{id}")
        return request

    list(ThreadPoolExecutor(8).map(lambda i: agree(i, "ada", 3600), range(ahead)))
    request = agree("x", "cy", 5)
    time.sleep(20)
    status = c.read(f"instruction/{t}x/status")
    c.must(f"firm/{t}cy/deposit", {"cash": 100})
    c.must(f"firm/{t}ada/deposit", {"cash": 100})
    r = c.outcome(request, 40)
    print(
        f"{ahead} ahead: 15 s after the deadline it is {status}; after deposits {brief(r)}",
        flush=True,
    )
    return status, r[1].get("result")


if attempt("a", 3) != ("expired", "expired"):
    end(2, "the control failed")
seen = attempt("b", 500)
end(
    int(seen != ("expired", "expired")),
    f"15 s after its deadline the instruction is {seen[0]}, and it ends as {seen[1]}",
)
