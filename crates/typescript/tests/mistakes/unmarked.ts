// Methods that wait, and do not say whether they may overlap. Each `error:` is part of what must be said of its line, and
// of the other lines nothing may be said.

import { actor, type Call, ctx, foreign, type Forward, internal, isolated, method, overlapping, view } from "crankworks";

@foreign
export abstract class Bank {
  abstract pay(): Promise<void>;
}

async function notify(bank: string): Promise<void> {
  await ctx.actor(Bank, bank).pay();
}

const STEPS: Record<string, (wallet: Wallet) => void> = { fee: (wallet) => void notify("main").then(() => wallet.cash--) };

interface Job {
  start(): void;
}

class Payment implements Job {
  start(): void {
    void notify("main");
  }
}

const double = (amount: number) => 2 * amount;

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

  @method byName(): void { // error: one of two marks
    ["main"].forEach(notify);
  }

  @method fromATable(step: string): void { // error: one of two marks
    STEPS[step](this);
  }

  @method throughAnInterface(): void { // error: one of two marks
    const job: Job = new Payment();
    job.start();
  }

  @method bound(): void { // error: one of two marks
    [1].forEach(this.later, this);
  }

  @method neverWaits(): Forward<void> {
    this.cash = [this.cash].map(double)[0];
    ctx.after(1, ctx.me(Wallet).shared());
    ctx.me(Wallet).plain().send();
    return ctx.me(Wallet).plain().forward();
  }

  private later(): void {
    void ctx.sleep(1).then(() => this.cash++);
  }
}
