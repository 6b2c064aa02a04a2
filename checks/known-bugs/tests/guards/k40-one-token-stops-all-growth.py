"""K40. One token stores rows in its own actor until the node is short of memory. The exchange, in another app, can then open no contract on any kernel.
Promise: D105. Takes: a method that stores what it is asked to, and one token, within its limits.
Cause: `refusal_for_memory` in crates/kernel/src/crank/admit/memory.rs knows no principal, and stored state has no quota."""

from _secure import *

c = Secure("k40", APP, nodes=1, kernels=4)
c.deploy(guarded())
c.guard_memory(3000)
token, exchange = c.token("ada", "shelf/ada/*"), c.token("exchange", "*/*/*")
resource.prlimit(c.p[1].pid, resource.RLIMIT_DATA, ((c.mib(field="VmData") + 600) << 20,) * 2)


def opens(stem):
    return [
        c.call(
            f"contract/{stem}{i}/open", {"buyer": "a", "seller": "b", "symbol": "X"}, token=exchange
        )
        for i in range(20)
    ]


if any(it[0] != 200 for it in opens("a")):
    end(2, "the control failed")
stored, last, began = 0, time.time(), time.time()
while time.time() - last < 8:
    assert c.alive() and time.time() - began < 150, "the token was never refused"
    if c.call("shelf/ada/store", [1000, 1000], token=token)[0] == 200:
        stored, last = stored + 1, time.time()
    else:
        time.sleep(0.1)
time.sleep(10)
refused = [it for it in opens("b") if it[0] != 200]
print(f"ada stored {stored} MB; the node has {c.mib()} MiB; {refused[:1]}")
end(
    int(bool(refused)),
    f"{len(refused)} of the exchange's 20 new contracts were refused, 10 s after another token had stopped storing",
)
