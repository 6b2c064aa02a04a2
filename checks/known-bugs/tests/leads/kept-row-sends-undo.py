"""A `failed` request makes money: a wallet with 30 refuses a charge of 100, and then has 130. There is no incident.

The step names its undo, notes the attempt in a row inside `keep_on_failure`, and changes nothing else. The kept row counts as the step's change, so the refund is sent.
The control is the same step without the note: "A step that changes nothing leaves no undo".

Promise: N24, N25, D3, B3. Takes: plain use.
Cause: crates/sdk/src/undo.rs, `note_write`, sets IS_STEP_USED inside `waive` too. The kernel's `CrankUndos::note_write` leaves waived writes out of the step.
"""

from _leads import *

c = Leads("kept-row")
if c.attempt("no note", "deal/a/buy", "a", 30, ["a", False]) != CLEAN:
    end(2, "the control failed")
seen = c.attempt("a kept note", "deal/b/buy", "b", 30, ["b", True])
end(
    int(seen[1] != 0),
    f"the request is {seen[0]}, the wallet has gained {seen[1]}, and there are {seen[2]} incidents",
)
