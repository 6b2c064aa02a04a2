"""A payment to a firm that was never opened, or was closed, gets 200. The payer is debited, the payee "does not exist", and whoever opens that name later has the money.

`pay` and `receive` are those of `Purse` in docs/guide/splitting.md, on a type that has a constructor. A transfer to the same name is refused.

Promise: N20. docs/guide/sdk.md: "With a constructor, other calls fail until it has run."
Takes: plain use. A method with no `self` that uses only the escrow, as every method that a branch runs must, and a mistyped or closed id.
Some examples have `ensure!(ctx.exists())`, but the guides do not say that it is needed.
Cause: crates/sdk/src/root.rs. Only `load` looks whether the actor exists, so a method that never borrows the state runs on no actor.
`Part::change` in crates/kernel/src/crank/parts/asks.rs does not call `Part::exists`, as a transfer's side does.
"""

from _money import *

c = Money("payment-to-unopened-actor")
c.must("firm/ada/open", {"cash": 300})
c.must("firm/bob/open", {})
c.must("firm/ada/pay", ["bob", 100])
r = c.call("deal/d/transfer", [[["ada", "bbo", "cash", 100]], 0])
print("a transfer to the unopened firm:", brief(r))
if (c.cash("ada"), c.cash("bob"), r[0], c.call("firm/bbo/deposit", {"cash": 1})[0] == 200) != (
    200,
    100,
    422,
    False,
):
    end(2, "the control failed")
r = c.call("firm/ada/pay", ["bbo", 100])
print(
    "a payment to it:",
    brief(r),
    "| a read of it:",
    brief(c.req("GET", "/v1/actors/firm/bbo/assets")),
)
assert r[0] == 200 or r[1]["outcome"] in ("failed", "refused"), r
total = sum(map(c.cash, ("ada", "bob", "bbo")))
c.must("firm/bbo/open", {})
if (total, c.cash("bbo")) == (300, 0):
    end(0, "the payment failed, and left no effect")
end(
    1,
    f"the payment got {r[0]}. The open firms then had {total} of 300, and a firm that was opened with nothing has {c.cash('bbo')}",
)
