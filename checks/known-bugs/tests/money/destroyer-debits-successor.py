"""Somebody opens a till with 500 and has 400: the handler that destroyed its predecessor woke up and debited it, with a 200.

Takes: plain use, in Rust or TypeScript. An overlapping handler calls `ctx.destroy()`, waits, and then uses the state.
Promise: D116. This is a variant of old-handler-debits-successor.
Cause: `Tasks::commit_life` in crates/kernel/src/tasks.rs marks only the tasks in the table, and the running one is not there.
Control: another delivery destroys the till while the same handler waits. The successor keeps its 500.
"""

from _tills import *


def attempt(c: Tills, name: str, closes_itself: bool) -> int:
    c.must(f"till/{name}/open", 100)
    request = c.begin(f"till/{name}/leave", closes_itself)
    if not closes_itself:
        c.must(f"till/{name}/close")
    c.must(f"till/{name}/open", 500)
    c.must(f"deal/{name}/decide", True)
    print(c.dir, f"closes itself: {closes_itself}", c.outcome(request))
    return c.read(f"till/{name}/total")


seen = {}
for lang in SOURCES:
    c = tills(lang)
    assert attempt(c, "a", False) == 500, "the control failed"
    seen[lang] = attempt(c, "b", True)
    c.stop()
end(int(set(seen.values()) != {500}), f"successors that were opened with 500 have {seen}")
