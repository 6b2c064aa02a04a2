"""A burst of short sleeps takes a node to 70% of its memory, and further ones are rightly refused. All of them then end, and nothing is stored.
The node still refuses every new contract with 429 "short of memory", idle or busy, for the 75 s that were watched. A restart frees three quarters of its memory.

Promise: N215 (a node refuses requests that grow the state "until there is room"), and crates/kernel/src/crank/admit/memory.rs (the end of tasks
"is what frees memory").
Takes: Tidewater, a limit on memory, and one burst of handlers that wait. No fault. The control is a burst of as many that do not wait for long.
Cause, in part: `Changes::remove` (crates/kernel/src/checkpoint/changes.rs) keeps each ended task that a checkpoint held until the next checkpoint, and
`Keeper::is_due` (crates/node/src/replica/keeper.rs) asks for none for lack of memory. But four more checkpoints of each kernel freed only about 110 MiB
of 733, and the refusals went on. The rest was not traced. It may be the allocator's, since crates/server/src/memory.rs goes by the resident size."""

from _secure import *

ROOM = 280


def capped():
    c = Secure("stays-short", APP, nodes=1, kernels=8)
    c.guard_memory(2500)
    c.all_of(
        {"type": "drill", "id": f"d{i}", "method": "nap", "args": {"ms": 1}} for i in range(4000)
    )
    c.cap = (c.mib(field="VmData") + ROOM) << 20
    resource.prlimit(c.p[1].pid, resource.RLIMIT_DATA, (c.cap, c.cap))
    return c


def naps(ms):
    return c.many(
        {"type": "drill", "id": f"d{i}", "method": "nap", "args": {"ms": ms}, "async": True}
        for i in range(2000)
    )


def drained():
    assert until(
        lambda: (
            (r := c.req("GET", "/v1/tasks?limit=1")[1])
            and not r["tasks"] + r["silent_kernels"]
            or time.sleep(1)
        ),
        60,
    )


numbers = itertools.count()


def new_contract():
    return c.call(f"contract/c{next(numbers)}/open", {"buyer": "a", "seller": "b", "symbol": "X"})


c = capped()
[naps(1) for _ in range(130)]
drained()
status = new_contract()[0]
print(f"after 260,000 sleeps of 1 ms: {c.mib()} MiB, and a new contract gets {status}", flush=True)
if status != 200:
    end(2, "the control failed")
c.stop()
c, began, admitted = capped(), time.time(), 0
while "memory" not in str(answers := naps(25_000)):
    admitted += sum(it["status"] == 202 for it in answers)
    assert c.alive() and time.time() - began < 25, "memory never ran short"
print(f"{admitted} sleeps of 25 s: {c.mib()} MiB, and more are refused", flush=True)
drained()
print(f"all have ended: {c.mib()} MiB", flush=True)
if until(lambda: new_contract()[0] == 200, 75):
    end(0, "the node took new contracts again")
held, (status, answer) = c.mib(), new_contract()
assert "memory" in answer["detail"], answer
print(f"75 s later: {held} MiB; {status} {answer['detail']}")
c.stop(sig=signal.SIGTERM)
c.start()
assert c.ready()
time.sleep(2)
end(
    1,
    f"75 s after its last task had ended, the node still held {held} MiB and refused every new contract; after a restart it has {c.mib()} MiB, and answers {new_contract()[0]}",
)
