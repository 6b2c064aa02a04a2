"""A request that is `failed` makes another lose 100: that one stalls with "till/b does not exist", though the till does.

On 96095e44 it gets 200.
Takes: plain use, in Rust or TypeScript. A handler waits at an actor. Another request destroys the actor with an undo, and fails.
Promise: B3 and D3 (a failed request leaves no effect), N32.
Cause: crates/kernel/src/tasks/lives.rs. The undo of a `destroy` gives the life back to undos, but tasks stay `Outlived` for good.
Control: the same handler, with no failed request beside it.
"""

from _tills import *


def attempt(c: Tills, name: str, disturbs: bool) -> tuple[str, int]:
    c.must(f"till/{name}/open", 100)
    request = c.begin(f"till/{name}/invest")
    if disturbs:
        assert c.call(f"deal/{name}/retire")[1]["outcome"] == "failed"
    c.must(f"deal/{name}/decide", True)
    print(c.dir, f"disturbs: {disturbs}", outcome := c.outcome(request))
    return outcome[0], c.read(f"till/{name}/total")


seen = {}
for lang in SOURCES:
    c = tills(lang)
    assert attempt(c, "a", False) == ("ok", 110), "the control failed"
    seen[lang] = attempt(c, "b", True)
    c.stop()
end(int(set(seen.values()) != {("ok", 110)}), f"handlers that should leave 110 gave {seen}")
