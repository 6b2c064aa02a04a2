"""K3. Two arms of one `join` in an isolated method each add 100. The call gets 200, and the wallet has gained 100.

Promise: D122. Takes: plain use. Each arm reads, waits and writes. docs/guide/sdk.md has a sentence that admits it.
Cause: crates/kernel/src/tasks/isolation.rs. The watch is for a task, whose own writes never overtake it.
"""

from _money import *

c = Money("k3")


def attempt(t, joined):
    c.must(f"wallet/{t}/open", 0)
    r = c.call(f"wallet/{t}/add_twice", joined)
    seen = r[1].get("outcome", "ok"), c.read(f"wallet/{t}/funds")[0]
    print(f"joined={joined}: {r[0]} {seen}")
    assert seen[0] != "unknown"
    return seen


if attempt("a", False) != ("ok", 200):
    end(2, "the control failed")
seen = attempt("b", True)
end(0, "no update was lost in silence") if seen in (
    ("ok", 200),
    ("failed", 0),
    ("stalled", 100),
) else end(1, f"the call is {seen[0]}, and two additions of 100 left {seen[1]}")
