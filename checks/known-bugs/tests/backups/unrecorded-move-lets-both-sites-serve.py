#!/usr/bin/env python3
"""After a move of all nodes that succeeds at its second attempt, the folders that were left behind start and confirm calls beside the moved cluster.

Takes: the new machines first boot with an earlier copy and stay shut. They are given the right folders, and serve. The old machines boot
before the first upload, five seconds later. If they boot after it, they are not refused either, but are shut and advise a forced recovery.
Promise: B4, and docs/operations/recovery.md: "The folder that is left behind then refuses to start".
Cause: at the first attempt `Residence::hold` writes the new address without `has_moved`, so the true move to that address records nothing.
`Residence::ask` lets a process that does not move pass such a record without asking, though it names another address and a later disk.
Control: the same move with no earlier attempt.
"""

import signal
import time

from _movers import add, copy_folders, site
from _nodes import end, place
from lib import PROBE


def both_serve(name: str, tries_twice: bool) -> bool:
    store = place(f"{name}-store")
    old, new = site(f"{name}-old", 18100, store).up(PROBE), site(f"{name}-new", 18200, store)
    time.sleep(2)
    copy_folders(old, new)
    add(old.up(), 10)
    time.sleep(7)
    old.stop(sig=signal.SIGTERM)
    if tries_twice:
        assert not new.start().serves(18)
        new.stop()
    assert add(copy_folders(old, new).up(), 5) == 15
    old.start()
    time.sleep(12)
    status, answer = old.call("puppet/p/perform", [{"Add": 1}, "Count"])
    print(f"{name}: the new site counts {add(new, 1)}, and the old one says {answer}", flush=True)
    old.stop()
    new.stop()
    return status == 200


shows = both_serve("twice", tries_twice=True)
assert not both_serve("control", tries_twice=False)
if shows:
    end(1, "both sites confirm calls, though both reach the store")
end(0, "the folders that were left behind do not serve")
