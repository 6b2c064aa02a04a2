"""K1: after a rollback, old code swaps two rows and changes them on the way. The frozen card arrives thawed, and the other is frozen. The call gets 200, and there is no incident.

Promises: D52, N89. Takes: a migration whose `merge` accepts every write, as both guides show, and a rollback. The control swaps on the new version.
Cause: crates/kernel/src/crank/old_writes.rs, `overwrite`, keeps new fields under their key.
"""

from _cards import *

c = Cards(migrated())
c.fill("new")
c.fill("old")
frozen = lambda id: [it["cents"] for it in c.read(f"deck/{id}/all").values() if it["frozen"]]
c.must("deck/new/swap")
if frozen("new") != [99]:
    end(2, "the control thawed its card")
c.roll()
status = c.call("deck/old/swap")[0]
c.roll()
assert status in (200, 422, 503), status
end(
    int(frozen("old") != [99]),
    f"the card of 100 was frozen, the swap got {status}, and the deck is {c.read('deck/old/all')}, with {c.incidents()} incidents",
)
