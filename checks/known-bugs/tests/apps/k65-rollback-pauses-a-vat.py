"""K65: after a rollback, one timer that changes a row with a new optional field pauses its vat. Every other actor of that pool is refused too.

Promise: D52 ("An upgrade pauses no traffic"). Takes: an optional field that is set in a row, a rollback, and a timer or message that changes that row.
The control does the same to a row in which the field is unset.
Cause: crates/kernel/src/crank/old_writes.rs, `refusal_for_field`, and crates/kernel/src/crank/upgrade.rs, `hold_back`.
"""

from _cards import *

c = Cards(optional())
c.fill("plain", frozen=False)
c.fill("frozen")
c.roll()


def bystanders():
    return [c.call(f"deck/other{n}/issue", {"card": "a", "cents": 1}) for n in range(10)]


c.must("deck/plain/chargeSoon")
if not until(lambda: c.read("deck/plain/all")["a"]["cents"] == 99, 10) or any(
    r[0] != 200 for r in bystanders()
):
    end(2, "the control did not go on")
c.must("deck/frozen/chargeSoon")
time.sleep(5)
refused = [r for r in bystanders() if r[0] != 200]
assert all(r[1].get("outcome") == "refused" for r in refused), refused
print(c.crank("vat", "list")[1])
end(
    1,
    f"5 s later, {len(refused)} of 10 calls to other actors got {refused[0][0]} {refused[0][1].get('code')}",
) if refused else end(0, "other actors went on")
