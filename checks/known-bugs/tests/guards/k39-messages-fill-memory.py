"""K39. One principal's 400 small requests each wait for a reply, and then send 8 MB to a paused actor. The node takes it all, and aborts under a cap on memory.
Promises: D34, D105. Takes: an app that sends much at a reply, in many vats, and a receiver that is paused or slow.
Cause: crates/kernel/src/queue/mail/backlog.rs bounds no crank that a reply began, and `shortage_of_memory` in crank/admit/memory.rs judges only first steps."""

from _secure import *

ROOM = 1536


def attempt(wait_ms):
    c = Secure("k39", guarded(), nodes=1, kernels=1)
    c.guard_memory(4000)
    token = c.token("ada", "shelf/*/*")
    c.must("shelf/depot/touch")
    assert c.req("POST", "/v1/vats/pause", {"vat": "shelf/depot"})[0] == 200
    cap = (c.mib(field="VmData") + ROOM) << 20
    resource.prlimit(c.p[1].pid, resource.RLIMIT_DATA, (cap, cap))
    peak = 0
    answers = c.many(
        (
            {
                "type": "shelf",
                "id": f"s{i}",
                "method": "ship",
                "args": ["depot", wait_ms, 8],
                "async": True,
            }
            for i in range(400)
        ),
        token=token,
    )
    assert answers
    for _ in range(250):
        if c.alive():
            time.sleep(0.1)
            peak = max(peak, c.mib())
    lives = bool(c.alive())
    print(
        f"{'after a reply' if wait_ms else 'in the first step'}: {sum(it['status'] < 300 for it in answers)} of 400 admitted, at most {peak} MiB; {'lives' if lives else c.last_words()}",
        flush=True,
    )
    if not lives:
        c.start()
        resource.prlimit(c.p[1].pid, resource.RLIMIT_DATA, (cap, cap))
        until(lambda: not c.alive(), 25)
        print("after a restart it", "lives" if c.alive() else "dies again")
    c.stop()
    return lives


if not attempt(0):
    end(2, "the control failed")
end(0, "the node lived") if attempt(3000) else end(
    1, f"400 small requests killed a node that had {ROOM} MiB to spare"
)
