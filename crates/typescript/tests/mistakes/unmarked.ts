// Methods that wait, and do not say whether they may overlap. Each `error:` is part of what must be said of its line, and
// of the other lines nothing may be said.

import { actor, type Call, ctx, foreign, type Forward, internal, isolated, method, overlapping, view } from "crankworks";

@foreign
export abstract class Bank {
  abstract pay(): Promise<void>;
}

@actor
export class Wallet {
  cash = 0;

  @method async plain(): Promise<void> {} // error: one of two marks
  @internal static async shared(): Promise<void> {} // error: @overlapping  it never meets a conflict
  @method @isolated @overlapping async both(): Promise<void> {} // error: either
  @isolated async helper(): Promise<void> {} // error: remove it
  @view @overlapping look(): void {} // error: remove it

  @method returnsCall(): Call<void> { // error: one of two marks
    return ctx.actor(Bank, "main").pay();
  }

  @method leavesWork(): void { // error: one of two marks
    this.later();
  }

  @method forEach(): void { // error: one of two marks
    [1, 2].forEach(async (amount) => (await ctx.actor(Bank, "main").pay(), (this.cash -= amount)));
  }

  @method neverWaits(): Forward<void> {
    ctx.me(Wallet).plain().send();
    return ctx.me(Wallet).plain().forward();
  }

  private later(): void {
    void ctx.sleep(1).then(() => this.cash++);
  }
}
