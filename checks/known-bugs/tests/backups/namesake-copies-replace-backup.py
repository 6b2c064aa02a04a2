#!/usr/bin/env python3
"""Copies on another network write to the store beside the live cluster, and its export then has their calls instead of the confirmed ones.

Takes: all folders are cloned with their settings, so the copies advertise the same addresses, as cloned machines or pods do. They reach
only each other and the store, where the live nodes look each second. The manual warns against this, and the store's witness is its guard.
Promise: journal/bugs/k7-copy-counts-as-a-move.md: "copies on another network no longer write there beside the live cluster".
Cause: `Residence::dispute` and `hold` tell processes apart by address alone, so nobody asks, though their boots differ.
Control: copies that advertise other addresses are refused.
"""

import time

from _movers import Namesakes, add, copy_folders, site
from _nodes import NEW, Nodes, end, passes, place
from lib import PROBE


def restored_count(name: str, has_same_addresses: bool) -> int:
    store, export = place(f"{name}-store"), place(f"{name}-export")
    live = site(f"{name}-live", 18100, store).up(PROBE)
    add(live, 10)
    time.sleep(3)
    copies = Namesakes(name, live) if has_same_addresses else site(name, 18200, store)
    copy_folders(live, copies)
    assert live.start().serves()
    if copies.start().serves(15):
        add(copies, 200)
        time.sleep(7)
    copies.stop()
    assert add(live, 40) == 50
    time.sleep(15)
    live.stop()
    print(passes(NEW, "history", "export", export, "--from", store))
    restored = Nodes(f"{name}-restored", extra=["--restore", export]).up()
    print(f"{name}: 50 were confirmed, and the restore counts {(count := add(restored, 1) - 1)}")
    restored.stop()
    return count


assert restored_count("control", has_same_addresses=False) == 50
if any(restored_count(f"same-{i}", has_same_addresses=True) != 50 for i in range(3)):
    end(1, "the store's export passes, with the copies' calls in place of the confirmed ones")
end(0, "the store has the live cluster's history")
