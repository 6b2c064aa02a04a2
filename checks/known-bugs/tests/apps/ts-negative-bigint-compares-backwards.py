"""In a TypeScript actor, `<`, `<=`, `>` and `>=` give the opposite answer for a negative `i64` and a negative `number`.

`ensure(this.balance >= -limit)` lets an account with an overdraft limit of 5,000,000,000 cents go to -9,000,000,000,000, with 200. It refuses to let
another go to -5. The same happens with a limit of 1,000 that was computed as `collateral * 0.2`. All replicas agree, so nothing halts, and a replay confirms it.
It happens whenever the engine holds the number as a float (it is beyond 32 bits, has a fraction, or came from arithmetic on one), and the two
differ in their highest bit. The language defines these comparisons exactly, the type checker allows them, and Node.js gets them right.

The control makes the same calls with the limit converted to a `bigint`.

Promises: N67 (`i64` keeps every digit), N62, N63 (an actor and its packages run as the language says).
Takes: nothing but plain use.
Cause: the engine that crates/typescript/tools/package.json pins, quickjs-wasi 3.11.1. By its behaviour, `js_bigint_float64_cmp` in quickjs.c
compares the magnitudes, and does not turn the result round when both signs are negative. No test compares the engine with another.
"""

from kit import *

SOURCE = r"""
import { actor, ensure, type i64, method, type u64, view } from "crankworks";

@actor export class Account {
  balance: i64 = 0n;
  collateral = 0;
  @method pledge(cents: number): void { this.collateral = cents; }
  @method withdraw(cents: u64): void {
    this.balance -= cents;
    ensure(this.balance >= -LIMIT, "over the overdraft limit");
  }
  @view cents(): i64 { return this.balance; }
}
"""
module = lambda limit: built("overdraft", SOURCE.replace("LIMIT", limit), "typescript")


def wrong_answers(name):
    wrong = []
    for collateral, cents in (
        (25_000_000_000, 9_000_000_000_000),
        (25_000_000_000, 5),
        (5_000, 150_000),
        (5_000, 5),
    ):
        account, limit = f"account/{name}-{collateral}-{cents}", collateral // 5
        c.must(f"{account}/pledge", collateral)
        status = c.call(f"{account}/withdraw", cents)[0]
        assert status in (200, 422), status
        if (status == 200) != (cents <= limit):
            wrong.append(
                f"with a limit of {limit:,}, taking {cents:,} got {status} and left {c.read(f'{account}/cents'):,}"
            )
    return wrong


c = Live("overdraft", module("BigInt(this.collateral * 0.2)"), nodes=3)
if wrong := wrong_answers("control"):
    end(2, f"the control: {wrong}")
try:
    mixed = module("(this.collateral * 0.2)")
except AssertionError:
    end(0, "the build refuses the comparison")
c.deploy(mixed)
wrong = wrong_answers("mixed")
end(1, "; ".join(wrong)) if wrong else end(0, "every limit held")
