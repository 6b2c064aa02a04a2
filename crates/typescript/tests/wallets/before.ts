import { actor, ctx, method, overlapping, Table, type u64, view } from "crankworks";

@actor
export class Wallet {
  cash: u64 = 0n;
  prices = new Table<string, number>();

  @method earn(amount: u64): void {
    this.cash += amount;
    this.prices.set("tea", 1.5);
  }

  /** Waits for the next earning, which the test makes only after the upgrade. */
  @method @overlapping async bonus(): Promise<void> {
    const before = this.cash;
    while (this.cash === before) await ctx.sleep(100);
    this.cash += 10n;
  }

  @view show(): string {
    return `${this.cash}, tea at ${this.prices.get("tea")}`;
  }
}
