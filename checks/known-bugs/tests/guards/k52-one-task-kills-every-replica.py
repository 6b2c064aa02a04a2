"""K52. One request whose handler adds rows step by step kills all three nodes, and kills them again after each restart.
Promises: N215, D34, D27. Takes: one long import, and a cap on memory. The control stores the same with one request for each step, and is refused in time.
Cause: `shortage_of_memory` in crates/kernel/src/crank/admit/memory.rs judges only a handler's first step."""

from _secure import *

ROOM = 500


def capped():
    c = Secure("k52", guarded(), nodes=3, kernels=1)
    c.guard_memory(2500)
    c.must("shelf/ada/touch")
    c.caps = {n: (c.mib(n, "VmData") + ROOM) << 20 for n in c.p}
    cap(c)
    return c, c.token("ada", "shelf/ada/*")


def cap(c):
    for n in c.p:
        resource.prlimit(c.p[n].pid, resource.RLIMIT_DATA, (c.caps[n],) * 2)


c, token = capped()
steps = next(
    (
        i
        for i in range(3000)
        if c.call("shelf/ada/store", [10, 100_000], token=token)[0] == 429 or time.sleep(0.01)
    ),
    None,
)
time.sleep(3)
print(f"one request for each step: refused after {steps} MB; nodes {c.alive()} live", flush=True)
if not steps or len(c.alive()) < 3:
    end(2, "the control failed")
c.stop()
c, token = capped()
status, saved = c.call("shelf/ada/import", 3000, token=token, headers={"Prefer": "respond-async"})
assert status == 202
until(lambda: len(c.alive()) < 2, 75)
time.sleep(3)
left = c.alive()
print(f"one request for all steps: nodes {left} live; {c.last_words(1, 4)}", flush=True)
if len(left) == 3:
    assert any("memory is" in open(f"{c.dir}/n{n}.log").read() for n in c.p), (
        "memory never ran short"
    )
    end(0, "all nodes live")
c.stop()
c.start()
cap(c)
until(lambda: len(c.alive()) < 2, 45)
time.sleep(3)
end(
    1,
    f"one request killed {3 - len(left)} of 3 nodes, and {3 - len(c.alive())} again after a restart; {c.last_words(1, 2)}",
)
