"""A request that was forwarded to another kernel cannot be cancelled while its handler makes one call after another. Every cancel gets 504.

The handler changes nothing: it asks another actor in a loop. All kernels are up, nothing is paused, and no HTTP request is open.
The same handler is cancelled in milliseconds if it was called, or was forwarded to within the request's kernel.
It is one chain with one call open, so it is not the case of two callees that journal/cancelling.md admits.

Promise: N55 ("A cancel ends all the handlers that the request waits for, on any kernel") and N58 (what a cancel waits for), in docs/guide/waiting.md.
Takes: plain use. `.forward()` to an actor on another kernel, whose handler calls on with no sleep, such as a long job or a poll.
Cause: crates/kernel/src/crank/cancel.rs, `ask` and `seek`. The ask that may decide always goes to the kernel that the call was first
sent to, which says `NotHere`. The search finds the handler, but its asks never decide, and such a task agrees only when it has no call open.
"""

from _money import *

c = Money("cancel-never-ends-after-forward")
front, near, far, other = (
    c.on("deal", 0, "front"),
    c.on("deal", 0, "near"),
    c.on("deal", 1, "far"),
    c.on("deal", 2, "other"),
)


def attempt(label, method, worker):
    request = c.begin(
        f"deal/{front}/{method}", [[worker] if method == "call_watch" else worker, other], None
    )
    assert until(
        lambda: any(
            it["actor"] == f"deal/{worker}" for it in c.req("GET", "/v1/tasks")[1]["tasks"]
        ),
        20,
    )
    began, answers = time.time(), []
    while len(answers) < 3 and 200 not in answers:
        answers.append(c.cancel(request)[0])
    print(
        f"{label}: the cancels got {answers} in {time.time() - began:.2f} s; the request gets {c.req('GET', f'/v1/requests/{request}')[0]}"
    )
    return answers


if 200 not in attempt("called on another kernel", "call_watch", far) or 200 not in attempt(
    "forwarded on the same kernel", "forward_watch", near
):
    end(2, "the control failed")
answers = attempt("forwarded to another kernel", "forward_watch", far)
assert c.ready(5)
end(0, "it was cancelled") if 200 in answers else end(
    1, f"the cancels got {answers} in a healthy cluster, and the request runs on"
)
