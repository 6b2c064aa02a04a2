"""The nodes' clocks are corrected backwards by five minutes. Every kernel serves and trades settle, but no feed gives their events until
the five minutes have passed. A read with `follow=false` neither ends nor fails, and makes the kernels log empty batches all the while.

Promises: D137, N118, D14, and "Feeds wait while any kernel is down": none is.
Takes: one step back of the clocks of most of a kernel's replicas, as when a time server is put right.
Cause: each kernel's time stands still where it was, and those times differ. crates/index/src/merge.rs, `advance`, gives out an event only once
every kernel has passed its time, which no tick can bring about. In crates/server/src/http/feeds/reader.rs, `next`, each useless tick
counts as `has_moved`, so `require_progress` never fails.
Control: the same step forwards."""

import sys, os

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from _acct import *

threading.excepthook = lambda _: None  # the reader that still waits is cut off at the end


def story(name, step):
    clock = Clock(name + "-clock")
    c = Live(name, app(), nodes=3, kernels=3, extra=FEW_THREADS, env=clock.env)
    deals = [c.on("acct", k, "deal") for k in range(3)]

    def emit(deal):
        assert until(lambda: run(c, deal, [O("emit_to", ids=["ada"], s="x")])[0] == 200, 20)
        time.sleep(0.1)

    for deal in deals:
        emit(deal)
    status, events, cursor = feed(c, "ada")
    assert len(events) == 3
    time.sleep(1)
    c.must(f"acct/{deals[2]}/bump", 1)
    clock.set(step)
    time.sleep(3)
    for deal in deals:
        emit(deal)
    batches = lambda: sum(c.kernel(k)["replicas"][0]["batch"] for k in range(3))
    seen, before = [], batches()
    threading.Thread(
        target=lambda: seen.append(feed(c, "ada", cursor, timeout=600)), daemon=True
    ).start()
    until(lambda: seen, 60)
    got = (len(seen[0][1]) if seen[0][0] == 200 else seen[0][0]) if seen else "no end after 60 s"
    print(
        f"{name}: 3 trades settled; the feed gave: {got}; {batches() - before} empty batches",
        flush=True,
    )
    if seen:
        c.stop()
    return got


if story("control", 300) != 3:
    end(2, "the control failed")
got = story("step-back", -300)
end(0, "the feed gave the events, or said that it cannot") if got in (3, 503) else end(
    1, f"all kernels serve, but a feed with follow=false gave: {got}"
)
