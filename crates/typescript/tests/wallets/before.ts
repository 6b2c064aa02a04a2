import { actor, method, Table, type u64, view } from "crankworks";

@actor
export class Wallet {
  cash: u64 = 0n;
  prices = new Table<string, number>();

  @method earn(amount: u64): void {
    this.cash += amount;
    this.prices.set("tea", 1.5);
  }

  @view show(): string {
    return `${this.cash}, tea at ${this.prices.get("tea")}`;
  }
}
