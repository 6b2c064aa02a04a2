#!/usr/bin/env python3
"""Every node of a moved cluster exits, and the folders that it left behind serve on without its confirmed calls.

Takes: a documented move of all nodes while the shared store is down. The old machines boot, and then the store returns.
The live nodes' last words are to copy the old folders again, over the only ones that have those calls.
Promise: B2, and docs/operations/recovery.md: "Replaced disks that still run together stop serving once they reach the shared store."
Cause: `Residence::dispute` makes any asker that is answered give way, even one whose move is complete and whose disk is the later.
`Residence::hold` answers without learning of that disk.
Control: the store returns before the old machines boot, and those exit instead.
"""

import os
import time

from _movers import add, copy_folders, exits, site
from _nodes import end, place
from lib import PROBE


def who_exits(name: str, boots_first: bool) -> tuple[int, int]:
    store = place(f"{name}-store")
    old = site(f"{name}-old", 18100, store).up(PROBE)
    add(old, 10)
    time.sleep(3)
    os.rename(store, f"{store}-away")
    new = copy_folders(old, site(f"{name}-new", 18200, store))
    assert new.start().serves() and add(new, 40) == 50
    if boots_first:
        old.start().serves(20)
    os.rename(f"{store}-away", store)
    time.sleep(12)
    if not boots_first:
        old.start().serves(20)
    gone = len(exits(old)), len(exits(new))
    print(f"{name}: {gone[0]} old nodes and {gone[1]} new ones have exited\n{new.log(1, 1)}")
    print("the old ones count", old.call("puppet/p/perform", ["Count"]), flush=True)
    old.stop()
    new.stop()
    return gone


assert who_exits("control", boots_first=False) == (3, 0)
if who_exits("outage", boots_first=True) != (3, 0):
    end(1, "the moved nodes exited, or the folders that they had left behind ran on")
end(0, "only the folders that were left behind stopped")
