"""K2: after a rollback, old code copies a frozen card to another key, less a fee. The copy is thawed. The call gets 200, and there is no incident.

Promise: N87. Takes: an optional field in a row, and a rollback. No `merge` is needed. The control copies on the new version.
Cause: crates/kernel/src/crank/old_writes.rs, `check_old_writes`, looks only at overwrites and removals.
"""

from _cards import *

c = Cards(optional())
c.fill("new")
c.fill("old")
WHOLE = {"cents": 99, "frozen": True}
c.must("deck/new/copy")
if c.read("deck/new/all")["spare"] != WHOLE:
    end(2, "the control's copy differs")
c.roll()
status = c.call("deck/old/copy")[0]
c.roll()
assert status in (200, 422, 503), status
spare = c.read("deck/old/all").get("spare")
end(
    int(status == 200 and spare != WHOLE),
    f"the copy of {WHOLE} got {status} and is {spare}, with {c.incidents()} incidents",
)
