"""K64. Every cancel of a request gets 504 in a healthy cluster, if two callees of its task each make one call after another. With one callee it takes milliseconds.

Promise: N55 and N58, in docs/guide/waiting.md. Takes: plain use.
Cause: crates/kernel/src/crank/cancel/task.rs, `advance`. Neither callee may decide, and neither agrees while it has a call open.
"""

from _money import *

c = Money("k64")


def attempt(workers):
    request = c.begin("deal/front/call_watch", [workers, "other"], None)
    assert until(
        lambda: (
            sum(it["method"] == "watch" for it in c.req("GET", "/v1/tasks")[1]["tasks"])
            == len(workers)
        ),
        20,
    )
    began, answers = time.time(), []
    while len(answers) < 3 and 200 not in answers:
        answers.append(c.cancel(request)[0])
    print(f"{len(workers)} callees: the cancels got {answers} in {time.time() - began:.2f} s")
    return answers


if 200 not in attempt(["x"]):
    end(2, "the control failed")
answers = attempt(["x", "y"])
assert c.ready(5)
end(0, "it was cancelled") if 200 in answers else end(
    1, f"the cancels got {answers}, and the request runs on"
)
