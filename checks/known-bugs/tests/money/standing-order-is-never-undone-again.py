"""After a forced recovery, every later failure of a standing order stalls and keeps its payment, for good.

A timer sets itself again. Each tick pays a firm on another kernel, fails, and is undone. That kernel loses a few ticks.
The books balance, and the operator closes every incident. Yet the undo of each later tick is refused with "its change
may have been in batches that are lost", though the change was made long after the recovery.

It takes: one forced recovery, and a request that lives on through timers. With `control`, the order begins afterwards.
Cause: `refuse_stale_undo` in crates/kernel/src/recovery/stale_undos.rs goes by the request alone, which timers pass on.
It does not ask when the change was made, and its trace never ends.
"""

from _firms import *

c = Firms("standing-order-is-never-undone-again")
c.must(f"firm/{c.payer}/fund", 98)
if "control" not in sys.argv:
    c.must(f"firm/{c.payer}/tick", c.payee)
c.stop_the_survivor()
time.sleep(5)
c.lose_the_rest(tasks_end=False)
if "control" in sys.argv:
    c.must(f"firm/{c.payer}/tick", c.payee)
time.sleep(5)
for name in c.stalled():
    assert c.crank("incidents", "discard", name)[0] == 0
earlier, before = c.stalled(), c.cash()
time.sleep(12)
c.must(f"firm/{c.payer}/stop")
time.sleep(2)
c.show_all()
if later := c.stalled().keys() - earlier.keys():
    end(
        1,
        f"{len(later)} new ticks stalled after the loss was closed, and the firms went from {before} to {c.cash()}",
    )
end(0, f"each later tick was undone: {before}, then {c.cash()}")
