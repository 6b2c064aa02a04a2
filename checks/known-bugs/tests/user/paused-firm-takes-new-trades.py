"""After `crank vat pause firm/bob --note "default declared"`, the manual's own example, new trades with that firm are still admitted.
Each holds its healthy counterparty's cash, so that firm's trades with others are rejected as "short of cash". None can be cancelled, and
the day cannot be closed. The only way out is to resume the firm in default, and then all those trades settle.

Promise: docs/operations/incidents.md, "New requests that need it are refused"; `crank vat pause --help`; D46.
Takes: plain use of Tidewater, with a contract on another kernel than the paused firm: 63 of 64 at the brief's size, unless it lies beside it.
Cause: only the paused vat's own kernel knows of the pause (crates/kernel/src/admin/pauses.rs). A call that arrives from another kernel
is never refused for it, though it belongs to a request that began after the pause: it waits, and so do its callers' holds."""

from kit import *

c = Live("paused-firm", APP, nodes=3, kernels=4)
ada, bob, cy = c.on("firm", 0, "ada"), c.on("firm", 1, "bob"), c.on("firm", 2, "cy")
c.must(f"firm/{ada}/open", {"cash": 1000})
for seller in bob, cy:
    c.must(f"firm/{seller}/open", {"cash": 0, "holdings": {"ACME": 500}})


def contract(kernel, seller, stem):
    id = c.on("contract", kernel, stem)
    c.must(f"contract/{id}/open", {"buyer": ada, "seller": seller, "symbol": "ACME"})
    return id


near, far, other = (
    contract(1, bob, "near"),
    [contract(k, bob, f"far{k}-") for k in (0, 2, 3)],
    contract(0, cy, "other"),
)


def settle(id, price):
    return c.call(f"contract/{id}/settle", {"qty": 1, "price": price}, headers={"Prefer": "wait=3"})


assert c.crank("vat", "pause", f"firm/{bob}", "--note", "default declared")[0] == 0
time.sleep(5)

seen = (
    settle(near, 300)[1].get("code"),
    settle(other, 100)[1].get("result"),
    c.crank("snapshot", f"{c.dir}/control", "--close")[0],
)
print(
    "control, a contract on the paused firm's kernel; a trade with a third firm; the close:", seen
)
if seen != ("paused", {"status": "settled"}, 0):
    end(2, "the control failed")

answers = [settle(id, 300) for id in far]
print("three new trades, by contracts on other kernels:", [(s, b.get("code")) for s, b in answers])
admitted = [body["request"] for status, body in answers if status == 202]
cancels = [
    c.req("POST", f"/v1/requests/{it}/cancel", {}, headers={"Prefer": "wait=3"}) for it in admitted
]
print("their cancels:", [(s, b.get("code")) for s, b in cancels])
third = settle(other, 100)[1].get("result")
print("ada, who owns 900, buys for 100 from a third firm:", third)
close = c.crank("snapshot", f"{c.dir}/day", "--close")
print("the close:", close[0], close[1][:110])
assert c.crank("vat", "resume", f"firm/{bob}")[0] == 0
time.sleep(2)
paid = c.read(f"firm/{bob}/balance")["cash"]
print("after a resume, the firm in default has been paid", paid)
if paid or close[0] or third != {"status": "settled"}:
    end(
        1,
        f"{len(admitted)} of 3 trades sent after the pause were admitted; a healthy trade got {third}; the close exited with {close[0]}; they paid {paid}",
    )
end(0, "trades with a paused firm are turned away, and hold up nothing")
