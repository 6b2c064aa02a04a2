"""A request that closes a till of 150 and then fails is `stalled`, and the till comes back with 100: its row is gone.

On 96095e44 it is `failed`, with 150.
Takes: plain use. One step destroys its actor and names two undos: one opens the actor again, and the next puts a row back.
Promise: D21, D22, B3.
Cause: `premise_of_undo` in crates/kernel/src/crank/premises.rs gives each undo of that step `IsVacant`, which the first makes false.
Control: a till with no row, whose step has one undo.
"""

from _tills import *

c = tills("rust")


def attempt(name: str, row: int) -> tuple[str, int]:
    c.must(f"till/{name}/open", 150 - row)
    if row:
        c.must(f"till/{name}/put", ["savings", row])
    print(brief(r := c.call(f"deal/{name}/retire")))
    return r[1]["outcome"], c.read(f"till/{name}/total")


assert attempt("a", 0) == ("failed", 150), "the control failed"
seen = attempt("b", 50)
end(int(seen != ("failed", 150)), f"the request is {seen[0]}, and a till of 150 has {seen[1]}")
