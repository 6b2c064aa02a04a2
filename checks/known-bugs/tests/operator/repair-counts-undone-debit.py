#!/usr/bin/env python3
"""After a forced recovery, the manual's repair makes money: a debit that lost batches had undone is answered as if it still stood.

An order on kernel 0 has a cashier charge a wallet on kernel 1, and then credits a shop. The shop is closed, so the order fails, and its undo refunds the wallet. Kernel 0 loses those batches.
The operator finds "what it did there is gone", and makes that exact call again. The charge is taken for a repeat: it is not run, and is answered with its first success. The shop is credited, and the repair ends well.
The wallet has 100 and the shop 5, where there were 100 in all. In the control the order charges the wallet itself. The kernel then sees that it may have undone that, and credits nobody.

Promises: N144, N145 and B3. Takes: a forced recovery that loses a failed request whose change was made two calls deep.
Cause: crates/kernel/src/recovery/lost_work.rs, `list_orphaned`, doubts a call's result only if the same task made a later call ("A later call of the same task may have undone this one").
Since format 6, undos are handed up, and are sent by a caller's task.
"""

from _clusters import *

SOURCE = """
import { actor, ctx, ensure, internal, method, overlapping, view } from "crankworks";
@actor export class Wallet {
  n = 100;
  @internal charge(): void { ctx.undoBy(ctx.me(Wallet).refund(), () => { this.n -= 5; }); }
  @internal refund(): void { this.n += 5; }
  @view cash(): number { return this.n; }
}
@actor export class Shop {
  n = 0; closed = false;
  @method close(): void { this.closed = true; }
  @internal credit(): void { ensure(!this.closed, "closed"); this.n += 5; }
  @view cash(): number { return this.n; }
}
@actor export class Cashier { @internal @overlapping async charge(wallet: string): Promise<void> { await ctx.actor(Wallet, wallet).charge(); } }
interface Terms { wallet: string; shop: string; cashier: string | null }
@actor export class Order {
  @internal @overlapping async fill({ wallet, shop, cashier }: Terms): Promise<void> {
    if (cashier === null) await ctx.actor(Wallet, wallet).charge(); else await ctx.actor(Cashier, cashier).charge(wallet);
    await ctx.actor(Shop, shop).credit();
  }
}
@actor export class Desk { @method place([order, terms]: [string, Terms]): void { ctx.actor(Order, order).fill(terms).send(); } }
"""
c = Nodes("undone", nodes=6, kernels=2, extra=["--replicas", "3"]).up(
    built("undone", SOURCE, "typescript")
)
terms = lambda name: {
    "wallet": c.on("wallet", 1, name),
    "shop": c.on("shop", 0, name),
    "cashier": c.on("cashier", 0, name) if name == "nested" else None,
}
cases = {name: (c.on("order", 0, name), terms(name)) for name in ("control", "nested")}
cash = lambda name: [c.read(f"{it}/{cases[name][1][it]}/cash") for it in ("wallet", "shop")]


def work():
    for name in cases:
        c.must(f"shop/{cases[name][1]['shop']}/close")
        c.must(f"desk/{c.on('desk', 1, name)}/place", cases[name])
    assert (
        until(lambda: c.incidents() == 2, 10) and [cash(name) for name in cases] == [[100, 0]] * 2
    )


lose_batches(c, work)


def repair(name):
    order, args = cases[name]
    find = lambda: [
        it
        for it in c.req("GET", "/v1/kernels/1/stalled")[1]["stalled"]
        if (it["invocation"]["id"], it["invocation"]["method"]) == (order, "fill")
    ]
    it = until(find, 60)[0]
    code, said = c.crank(
        "incidents", "call", f"1:{it['number']}", f"order/{order}", "fill", json.dumps(args)
    )
    time.sleep(3)
    assert code == 0 or "repeat" in said, said
    print(
        f"{name}: the repair said `{said[:60]}`, and ended as {[r['ended'] for it in find() for r in it['repairs']]}; the wallet and the shop have {cash(name)}"
    )
    return sum(cash(name))


if repair("control") != 100:
    end(2, "the control's books do not balance")
end(0, "the books balance") if repair("nested") == 100 else end(
    1,
    f"the repair succeeded and credited 5 that nobody paid: the wallet and the shop have {cash('nested')}",
)
