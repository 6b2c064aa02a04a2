"""K18. A request is `failed`, with no incident, and the 5 points that it gave stay.

Promise: B3, D3. Takes: a step that changes two fields, and an undo that reverses one. docs/guide/sdk.md says that nothing checks this.
Cause: crates/kernel/src/tasks/undo.rs, `CrankUndos::is_marked`. Any undo covers its whole step.
"""

from _money import *

c = Money("k18")


def attempt(t, points):
    c.must(f"wallet/{t}/open", 100)
    c.must(f"deal/{t}/decide", False)
    r = c.call(f"deal/{t}/charge", [t, points])
    seen = r[1].get("outcome"), c.read(f"wallet/{t}/funds"), c.incidents()
    print(f"{points} points: {seen}")
    assert seen[0] in ("failed", "stalled")
    return seen


if attempt("a", 0) != ("failed", [100, 0], 0):
    end(2, "the control failed")
seen = attempt("b", 5)
end(0, "it was undone, or stalled") if seen[1] == [100, 0] or seen[0] == "stalled" else end(
    1, f"the request is failed, and the wallet's cash and points are {seen[1]}, not [100, 0]"
)
