#!/usr/bin/env python3
"""After a forced recovery, the repair of a lost call pays a second time, and is not refused with `may_repeat`. This is K17, but it needs no handler that words its own errors.

An order awaits `bank.pay(..)` with a plain `await`, or `?` in Rust. The bank pays 5 on another kernel, and its kernel then loses those batches. The order stalls with
"kernel 0 lost batches, and with them a call or its reply". The operator makes that exact call again, as docs/operations/recovery.md says, with no --accept-repeat. The payee has 10.
In the control the bank had answered before the loss, and the same repair pays nothing more.

Promises: N147 and N145. Takes: a forced recovery while any handler awaits a call to that kernel.
Cause: crates/kernel/src/commands/remedy.rs, `may_repeat`, asks for the failure kind `Stalled`. But neither SDK passes a callee's kind on: a failure that is not
caught ends the handler as `actor_error`. So the guard never covers a waiting caller, and its incident has no `lost_run` either.
"""

from _clusters import *

SOURCE = """
import { actor, ctx, internal, method, overlapping, view } from "crankworks";
@actor export class Payee { n = 0; @internal add(n: number): void { this.n += n; } @view cash(): number { return this.n; } }
@actor export class Bank {
  @internal @overlapping async pay([to, ms]: [string, number]): Promise<void> { await ctx.actor(Payee, to).add(5); await ctx.sleep(ms); }
}
@actor export class Order {
  @method @overlapping async settle([bank, to, ms]: [string, string, number]): Promise<void> { await ctx.actor(Bank, bank).pay([to, ms]); }
}
"""
c = Nodes("repair", nodes=6, kernels=2, extra=["--replicas", "3"]).up(
    built("repair", SOURCE, "typescript")
)
cases = {
    name: (c.on("order", 1, name), c.on("bank", 0, name), c.on("payee", 1, name), ms)
    for name, ms in (("control", 1), ("awaited", 600_000))
}
cash = lambda name: c.read(f"payee/{cases[name][2]}/cash")


def work():
    for name, (order, *args) in cases.items():
        assert c.call(f"order/{order}/settle", args, headers={"Prefer": "respond-async"})[0] in (
            200,
            202,
        ) and until(lambda: cash(name) == 5, 20)


lose_batches(c, work)


def repair(name):
    order, bank, *args = cases[name]
    is_it = lambda it: (
        (it["invocation"]["type"], it["invocation"]["id"]) in (("order", order), ("bank", bank))
    )
    it = until(
        lambda: list(filter(is_it, c.req("GET", "/v1/kernels/1/stalled")[1]["stalled"])), 60
    )[0]
    code, said = c.crank(
        "incidents",
        "call",
        f"1:{it['number']}",
        f"bank/{bank}",
        "pay",
        json.dumps(args),
        "--key",
        name,
        "--timeout-ms",
        "5000",
    )
    time.sleep(2)
    assert code == 0 or "repeat" in said, said
    print(
        f"{name}: the incident says `{it['code']}: {it['detail']}`; the repair said `{said[:100]}`; the payee has {cash(name)}"
    )
    return cash(name)


if repair("control") != 5:
    end(2, "the control paid twice")
end(0, "the repair did not pay again") if repair("awaited") == 5 else end(
    1, f"a repair without --accept-repeat paid 5 again: the payee has {cash('awaited')}"
)
