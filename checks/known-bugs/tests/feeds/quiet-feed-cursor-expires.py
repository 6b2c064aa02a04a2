"""A firm polls its feed every day, and keeps the cursor that it is given. After a quiet month it gets the final 410 `cursor_expired`,
for the cursor that it was given the day before. It has missed nothing, but is told that it has, and cannot go on to the next event.

Promises: D137 (a cursor resumes a feed), N120 and D138 (only a cursor that is too old gets 410), and "an `id:` without data moves your cursor".
Takes: no fault. A feed with no event for `--feed-days`, one kernel that logs nothing meanwhile, and another that works.
All nodes' clocks are moved on together, a day at a time, to let the month pass.
Cause: crates/index/src/merge.rs. `advance` moves a cursor only as far as the idlest kernel has come, and `awaited` has that kernel log
a tick only for an event of this feed. So `Listener::mark_progress` ("or else the cursor of a quiet feed would grow old, and expire")
hands out the same old place for ever, while the busy kernel's index expires up to its own time.
Control: the other kernel gets one call a day too."""

import sys, os

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from _acct import *


def story(name, busy_kernels):
    clock = Clock(name + "-clock")
    c = Live(
        name,
        app(),
        nodes=3,
        kernels=2,
        extra=["--checkpoint-bytes", "100000", *FEW_THREADS],
        env=clock.env,
    )
    workers = [c.on("acct", k, "worker") for k in busy_kernels]

    def must(id, ops):
        assert until(lambda: run(c, id, ops)[0] == 200, 30)

    must(workers[0], [O("emit_to", ids=["ada"], s="first")])
    status, events, cursor = feed(c, "ada")
    assert (status, len(events)) == (200, 1)
    first = cursor
    for day in range(1, 36):
        clock.set(day * 86400)
        time.sleep(0.3)
        for id in workers:
            must(id, [O("put", to="day", s=str(day) * 120000)])
        if day > 30:
            time.sleep(3)
        status, events, cursor = feed(c, "ada", cursor)
        if status != 200:
            break
    print(
        f"{name}: day {day}: {status} {events}\n  the cursor was {first}, and is {cursor}",
        flush=True,
    )
    assert until(lambda: feed(c, "ada", "0")[0] == 410, 20), "nothing has expired"
    c.stop()
    return status, day


if story("control", [0, 1])[0] != 200:
    end(2, "the control's cursor failed")
status, day = story("idle-kernel", [0])
if status == 410:
    end(1, f"on day {day}, the cursor that was handed out the day before got 410")
end(0, "the cursor stayed good") if status == 200 else end(2, f"the feed gave {status}")
