#!/usr/bin/env python3
"""A timer that would end its own flood still never runs while an unrelated actor of its kernel is paused with one message waiting (D23, K62).

Takes: half a GiB of messages that go round, and a paused actor that the flood never touches, whose one timer of another method is due.
The flood, and the refusals of its method, last until that actor is resumed.
Cause: `Mail::is_flowing` in crates/kernel/src/queue/mail/admission.rs takes any backlog of any suspended vat for a standstill,
whichever account it is of, and however small.
Control: the same without the pause.
"""

from _floods import *


def timer_runs(is_paused: bool) -> bool:
    c = Live("unrelated-pause", built("tally", SOURCE), nodes=1)
    c.must("post/other/later", 5000)
    if is_paused:
        pause(c, "other")
    c.must("post/a/flood", [600, 25_000])
    assert until(lambda: c.read("post/a/ticks") > 530, 24), "the flood grew too slowly"
    has_run = until(lambda: c.read("post/a/is_over"), 45)
    if is_paused:
        pause(c, "other", "resume")
        assert until(lambda: c.read("post/a/is_over"), 30)
    c.stop()
    return bool(has_run)


assert timer_runs(is_paused=False)
if not timer_runs(is_paused=True):
    end(1, "the timer was 20 s overdue, and ran only once the unrelated actor was resumed")
end(0, "the timer ended the flood")
