"""K20. A signed close succeeds, says "No trade was open", passes `--check`, and its `balances` lack 100 cash.

Promise: D139.
Takes: no fault. In one crank, a handler arranges the credit and then debits. It shows in three ways: by a timer, by a message whose
handler waits, and by a message that has become a dead letter. The last is listed as an incident while the close succeeds.
Cause: crates/kernel/src/crank/writer.rs, `start`, stamps a message with what the crank has changed so far, and not with what it has
changed when it ends. inspect/in_flight.rs, `may_carry_amounts`, makes up for that only while a message is queued.
Control: the same two steps in the other order, for which each close is refused."""

import sys, os

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from _acct import *

c = Live("k20", app(), nodes=3, kernels=2, extra=FEW_THREADS)
ada, bob = c.on("acct", 0, "ada"), c.on("acct", 1, "bob")
debit, credit = O("apply", n=-100), O("apply", n=100)
ways = {
    "timer": O("timer", ms=3600000, sub=[O("call", to=bob, sub=[credit])]),
    "waiting handler": O("send", to=bob, sub=[O("sleep", ms=3600000), credit]),
    "dead letter": O("send", to=bob, sub=[O("fail"), credit]),
}
c.stop()


def story(name, steps):
    c = Live("k20", app(), nodes=3, kernels=2, extra=FEW_THREADS)
    for id in ada, bob:
        assert run(c, id, [O("deposit", n=1000), O("add", n=1)])[0] == 200
    r = run(c, ada, steps)
    assert r[0] in (200, 422), r
    time.sleep(1)
    said, cash = closed(c, "close")
    checked = (
        cash
        and subprocess.run(
            [BIN, "snapshot", f"{c.dir}/close", "--check"], capture_output=True
        ).returncode
        == 0
    )
    print(
        f"{name}: {'refused' if cash is None else f'closed with {cash} of 2000; --check passes: {checked}'}; {c.incidents()} incidents",
        flush=True,
    )
    c.stop()
    return cash not in (None, 2000)


if any([story("control, " + name, [debit, way]) for name, way in ways.items()]):
    end(2, "a control's close is off")
off = [name for name, way in ways.items() if story(name, [way, debit])]
end(1, f"a close succeeded with cash missing: {off}") if off else end(
    0, "no close showed half of a trade"
)
