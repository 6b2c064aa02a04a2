"""One small request makes each kernel hold about 340 MiB of tasks, where a request may have 85, for as long as its transfers wait.
Other calls of that method get 429 on every kernel until then.

The request has 1,000 issuers each make one transfer to 1,000 holders, with a deadline. No issuer has the cash yet.
In the control each holder runs a handler that sleeps, in place of a transfer's side, and other calls still get 200.
The node passes 2 GB in both cases, so the script goes by the kernel's own count, and not by that.
By reading, only the 4,096 calls of a task and the 15,000 parties of a transfer bound one such fan-out. Larger sizes were not run.

Promise: N219 and D34. docs/limits.md: "One request's waiting tasks and timers on a kernel: 256 MiB divided by the number of kernels".
Takes: plain use, and one request. It is not K39, which is about messages and takes many requests. The script needs 3 GB, and stops the node at 4.5.
Cause: crates/kernel/src/crank/admit/room.rs. `shortage` is asked only after a guest's run, when a transfer is still one small message.
`coordinate` in crank/transfers/coordinator.rs and `try_message` in crank/parts/delivery.rs then make a task for each party, with no check.
"""

from _money import *
import re

LIMIT_MIB = 256 // 3


def attempt(sleeps):
    """Gives the most MiB that a kernel says it holds when it refuses another call, or 0 if it goes on taking those."""
    c = Money(f"no-bound-{sleeps}", nodes=1)
    rss = lambda: int(open(f"/proc/{c.p[1].pid}/statm").read().split()[1]) // 256
    others = [c.on("holder", kernel, "other") for kernel in range(3)]
    before = rss()
    r = c.call("holder/all/pay_all", [1000, 1000, sleeps], headers={"Prefer": "respond-async"})
    assert r[0] in (202, 422, 429), r
    deliveries = lambda: sum(
        float(it.split()[-1])
        for it in c.req("GET", "/metrics")[1].split("\n")
        if re.match(r"crank_\w*deliveries_total", it)
    )

    def is_quiet():
        earlier = deliveries()
        time.sleep(2)
        assert earlier > 0
        if rss() > 4500:
            end(2 if sleeps else 1, f"one request has grown the node to {rss()} MB")
        return deliveries() - earlier < 1000

    assert until(is_quiet, 150), "it does not come to rest"
    answers = [c.call(f"holder/{it}/pay_all", [1, 0, False]) for it in others]
    held = [
        int(it[1])
        for r in answers
        if (it := re.search(r"holds (\d+) MiB of waiting tasks", str(r[1])))
    ]
    print(
        f"sleeps={sleeps}: the node went from {before} to {rss()} MB; other calls get {[r[0] for r in answers]}; MiB held: {held}"
    )
    assert len(held) + sum(r[0] == 200 for r in answers) == 3, answers
    c.stop()
    return max(held, default=0)


if attempt(True):
    end(2, "the control failed")
held = attempt(False)
end(
    1,
    f"one request holds {held} MiB on a kernel, where it may have {LIMIT_MIB}, and other calls are refused",
) if held > 2 * LIMIT_MIB else end(0, "the request was bounded")
