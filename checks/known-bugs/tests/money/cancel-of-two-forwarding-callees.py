"""Every cancel of a request gets 504 in a healthy cluster, if two callees each poll by a call and then a forward to themselves.

Promise: N55 and N58, in docs/guide/waiting.md. It is a variant of K64.
Takes: plain use. The control has one such callee.
Cause: crates/kernel/src/crank/cancel/kept_replies.rs stops a task only after 16 calls of its own, and each forward begins a new task.
"""

import time

from _rounds import Rounds
from kit import end

c = Rounds("cancel-of-two-forwarding-callees")


def attempt(callees: int) -> list[int]:
    other = c.on("deal", 2, f"other{callees}-")
    arms = [[c.on("deal", kernel, "w"), "poll", other] for kernel in range(callees)]
    request = c.begin("deal/front/work", arms, None)
    time.sleep(1)
    answers = [c.cancel(request)[0] for _ in range(3)]
    print(f"{callees} callees: the cancels got {answers}")
    return answers


if 200 not in attempt(1):
    end(2, "the control failed")
seen = attempt(2)
assert c.ready(5)
if 200 not in seen:
    end(1, f"the cancels got {seen}")
end(0, "it was cancelled")
