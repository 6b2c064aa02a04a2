"""K19. A `failed` request gives a wallet 100, with no incident. Its step changed nothing: it removed a row that was not there.

Promise: N24 (docs/guide/sdk.md: "A step that changes nothing leaves no undo"), B3 and D21. Takes: plain use.
Cause: crates/sdk/src/map.rs, `remove` and `insert`. They call `note_write` whether or not the row changes, so the step's undo is registered.
"""

from _money import *

c = Money("k19")


def attempt(t, is_billed, careful):
    c.must(f"wallet/{t}/open", 100)
    if is_billed:
        c.must(f"wallet/{t}/bill", "rent")
    r = c.call(f"deal/{t}/settle", [t, "rent", careful])
    seen = r[1].get("outcome"), c.read(f"wallet/{t}/funds")[0]
    print(f"billed={is_billed}, removes an absent row={not careful and not is_billed}: {seen}")
    assert seen[0] in ("failed", "stalled")
    return seen


if [attempt("a", True, False), attempt("b", False, True)] != [("failed", 100)] * 2:
    end(2, "the control failed")
seen = attempt("c", False, False)
end(0, "no undo was sent") if seen[1] == 100 else end(
    1,
    f"the request is {seen[0]}, and the wallet went from 100 to {seen[1]}; {c.incidents()} incidents",
)
