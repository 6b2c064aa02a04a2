"""A `failed` request makes money: a firm with 30 refuses a charge of 100, and then has 130. There is no incident.

Takes: plain use, in Rust. The step names its undo, counts the attempt in a field inside `keep_on_failure`, and changes nothing else.
Only that function's own comment advises another form, which a `&mut self` method cannot use. Nothing refuses this one.
Promise: B3, D3, N24. This is kept-row-sends-undo with a field for the row.
Cause: `write_back` in crates/sdk/src/root.rs stores the fields after the waiver has ended, so they count as the step's change.
Control: the same step without the count.
"""

from _firms import *

c = firms()


def attempt(name: str, counts: bool) -> int:
    c.must(f"firm/{name}/open", {})
    print(brief(c.call("firm/shop/bill", [name, counts])))
    return c.read(f"firm/{name}/purse")


assert attempt("a", False) == 30, "the control failed"
has = attempt("b", True)
end(int(has != 30), f"a firm with 30 refused a charge, and has {has}")
