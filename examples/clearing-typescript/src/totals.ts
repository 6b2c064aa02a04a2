// Running totals, which follow the accounts by one message.

import { actor, type i64, internal, view } from "crankworks";

export const HOUSE = "main";

/** The clearing house's own income. */
@actor
export class House {
  private income: i64 = 0n;

  @internal("trade", "cycle") collect(fees: i64): void {
    this.income += fees;
  }

  /** The fees of all trades that stand. */
  @view fees(): i64 {
    return this.income;
  }
}

export interface Volume {
  qty: i64;
  notional: i64;
}

/** What has been traded in one symbol. */
@actor({ name: "symbol" })
export class Stock {
  // The sums are kept as digits, since a message that overflowed them could no longer fail its trade.
  private qty = "0";
  private notional = "0";

  @internal("trade", "cycle") record({ qty, notional }: Volume): void {
    this.qty = String(BigInt(this.qty) + qty);
    this.notional = String(BigInt(this.notional) + notional);
  }

  /** The shares and the cash of all trades that stand. */
  @view volume(): Volume {
    return { qty: BigInt(this.qty), notional: BigInt(this.notional) };
  }
}
