"""In a TypeScript actor, a closure sees the next round's variables if its round of a loop ends with `continue` or a caught exception. A payroll pays the wrong people, with 200.

1. `for (let i = ..) { if (abroad) { jobs.push(rate.then(() => pay(wages[i]))); continue; } .. }`: Ada is owed 100 and Bob 7. Ada gets 0 and Bob 14.
2. `for (const wage of wages) try { const { to } = wage; jobs.push(.. to ..); ensure(..) } catch {}`: the same, though `to` is a `const`.

All replicas agree, so nothing halts, and a replay confirms it. Node.js runs both loops rightly. Any npm package in the module is open to it too.
The controls write `else` in place of `continue`, and throw nothing.

Promises: N62, N63 (an actor and its packages run as the language says), and so B3 and B6 for the app: a payment is lost and another is made twice.
Takes: nothing but plain use.
Cause: the engine that crates/typescript/tools/package.json pins, quickjs-wasi 3.11.1. By its behaviour, a `continue` jumps past the `close_loc` that gives
each round of a `for (let ..)` its own variable (`js_parse_statement_or_decl`), and an exception closes no variable of the blocks that it leaves.
crates/typescript/compiler/bundle.mjs passes such loops on as they are. No test compares the engine with another.
"""

from kit import *

SOURCE = r"""
import { actor, ctx, ensure, internal, method, overlapping, view } from "crankworks";

interface Wage { to: string; cents: number; abroad: boolean }

@actor export class Wallet {
  cents = 0;
  @internal add(cents: number): void { this.cents += cents; }
  @view cash(): number { return this.cents; }
}
@actor export class Market {
  @view rate(): number { return 1; }
}
const rate = () => ctx.actor(Market, "main").rate();
async function pay(to: string, cents: number): Promise<void> { await ctx.actor(Wallet, to).add(cents); }

@actor export class Payroll {
  @method @overlapping async withElse(wages: Wage[]): Promise<void> {
    const jobs: Promise<void>[] = [];
    for (let i = 0; i < wages.length; i++) {
      if (wages[i].abroad) jobs.push(rate().then((rate) => pay(wages[i].to, wages[i].cents * rate)));
      else jobs.push(pay(wages[i].to, wages[i].cents));
    }
    await Promise.all(jobs);
  }

  @method @overlapping async withContinue(wages: Wage[]): Promise<void> {
    const jobs: Promise<void>[] = [];
    for (let i = 0; i < wages.length; i++) {
      if (wages[i].abroad) {
        jobs.push(rate().then((rate) => pay(wages[i].to, wages[i].cents * rate)));
        continue;
      }
      jobs.push(pay(wages[i].to, wages[i].cents));
    }
    await Promise.all(jobs);
  }

  /** Pays everybody, and lists those whose wage must be reported. */
  @method @overlapping async withCatch(wages: Wage[]): Promise<string[]> {
    const jobs: Promise<void>[] = [], warnings: string[] = [];
    for (const wage of wages) {
      try {
        const { to, cents } = wage;
        jobs.push(rate().then((rate) => pay(to, cents * rate)));
        ensure(!wage.abroad, `${to} lives abroad`);
      } catch (error) {
        warnings.push(String(error));
      }
    }
    await Promise.all(jobs);
    return warnings;
  }
}
"""
c = Live("payroll", built("payroll", SOURCE, "typescript"), nodes=3, kernels=2)


def paid(method, abroad):
    ada, bob = (f"{method}-{abroad}-{it}" for it in ("ada", "bob"))
    c.must(
        f"payroll/main/{method}",
        [{"to": ada, "cents": 100, "abroad": abroad}, {"to": bob, "cents": 7, "abroad": False}],
    )
    return [c.read(f"wallet/{it}/cash") for it in (ada, bob)]


if (seen := [paid("withElse", True), paid("withCatch", False)]) != [[100, 7]] * 2:
    end(2, f"the controls paid {seen}")
wrong = [
    f"`{it}` got 200 and paid {seen}"
    for it in ("withContinue", "withCatch")
    if (seen := paid(it, True)) != [100, 7]
]
end(1, "Ada and Bob are owed [100, 7]; " + "; ".join(wrong)) if wrong else end(
    0, "each was paid what was owed"
)
