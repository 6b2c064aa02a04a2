"""Tidewater. A forced recovery raises a split firm's cash from -300 to 0, and lists that as a dead letter. While it is still listed,
`crank snapshot --close` succeeds, says "No trade was open", and has 3,000,300 cash where there were 3,000,000.

Promises: D139 (at a close every asset adds up, or the close fails) and N173.
Takes: a forced recovery that loses a sale at a firm's branch, whose proceeds the firm has spent on another kernel.
Cause: the kernel lists the correction by failing a `#escrow` message of its own, `Corrected`. crates/kernel/src/crank/unwind.rs, `report`, gives
that dead letter the message's `has_changed_escrow`, which is not set. So inspect/in_flight.rs does not count it.
Control: the same recovery, with both trades made before the lost batches."""

import sys, os

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from _acct import *


def story(name, is_lost):
    c = Live(name, APP, nodes=6, kernels=2, extra=["--replicas", "3", *FEW_THREADS])
    assert [sorted(c.kernel(k)["wanted"]) for k in (0, 1)] == [[1, 2, 3], [4, 5, 6]]
    ada, big, bob = c.on("firm", 0, "ada"), c.on("firm", 1, "big"), c.on("firm", 1, "bob")
    for firm in ada, big, bob:
        c.must(f"firm/{firm}/open", {"cash": 10**6, "holdings": {"ACME": 10**6}})
    c.must(f"contract/{ada}:1/open", {"buyer": ada, "seller": big, "symbol": "ACME"})
    c.must(f"contract/{bob}:1/open", {"buyer": big, "seller": bob, "symbol": "ACME"})
    c.must(f"firm/{big}/split")
    time.sleep(2)

    def trade():
        for firm, price in (ada, 300), (bob, 10**6 + 300):
            assert c.must(f"contract/{firm}:1/settle", {"qty": 1, "price": price}, n=4) == {
                "status": "settled"
            }
        time.sleep(1)

    if not is_lost:
        trade()
    assert closed(c, "monday")[1] == 3 * 10**6
    control = c.req("GET", "/v1/cluster")[1]["control"]["wanted"]
    behind = next((n for n in (1, 2, 3) if n in control), 3)
    others = [n for n in (1, 2, 3) if n != behind]
    time.sleep(3)
    c.stop(behind, sig=signal.SIGTERM)
    time.sleep(2)
    if is_lost:
        trade()
    c.stop(*others)
    for n in others:
        shutil.rmtree(f"{c.dir}/n{n}")
    c.start(1, 2, 3)
    time.sleep(6)
    if len(set(control) & set(others)) * 2 > len(control):
        assert until(lambda: c.crank("vouch", "--kernel", "2", "--accept-loss")[0] == 0, 40)
    assert (
        until(lambda: c.crank("vouch", "--kernel", "0", "--accept-loss")[0] == 0, 40) and c.ready()
    )
    time.sleep(5)
    live = sum(c.read(f"firm/{firm}/cash", n=4) for firm in (ada, big, bob))
    print(f"{name}:", c.crank("incidents", "list")[1][:400])
    said, cash = closed(c, "tuesday")
    print(said[:300], f"\n  cash in its balances: {cash}", flush=True)
    c.stop()
    return cash, live


if story("control", False)[0] != 3 * 10**6:
    end(2, "the control's close is off")
cash, live = story("raised", True)
if live == 3 * 10**6:
    end(2, "the recovery raised no amount")
end(0, "the close was refused") if cash is None else end(
    1, f"a close succeeded with {cash} cash, not 3000000, while the correction was listed"
)
