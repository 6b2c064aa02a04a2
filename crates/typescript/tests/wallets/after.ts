import { actor, method, type Migration, migrations, Table, type u64, view } from "crankworks";

const withLimit: Migration<{ cash: u64 }, { cash: u64; limit: u64 }> = {
  up: ({ cash }) => ({ cash, limit: 100n }),
  down: ({ cash }) => ({ cash }),
  oldWrites: { merge: (stored, { cash }) => ({ ...stored, cash }) },
};

const toCents: Migration<number, u64> = {
  up: (price) => BigInt(price * 100),
  down: (cents) => Number(cents) / 100,
  oldWrites: {},
};

@actor({ retired: ["bonus"] })
@migrations(withLimit)
export class Wallet {
  cash: u64 = 0n;
  limit: u64 = 100n;
  @migrations(toCents) prices = new Table<string, u64>();

  @method earn(amount: u64): void {
    this.cash += amount;
    this.limit += 1n;
    this.prices.set("tea", 225n);
  }

  @view show(): string {
    return `${this.cash} of ${this.limit}, tea at ${this.prices.get("tea")}`;
  }
}
