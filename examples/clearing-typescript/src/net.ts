// What some trades and reversals come to, for each account, each symbol and the house.

import { ctx, type i64, type u32 } from "crankworks";
import { Account, type Posting } from "./account.ts";
import type { Terms } from "./terms.ts";
import { House, HOUSE, Stock, type Volume } from "./totals.ts";

/** What each side of a trade pays the house. A reversal refunds it. */
const FEE = 3n;

export class Net {
  readonly postings = new Map<string, Posting>();
  readonly volumes = new Map<string, Volume>();
  fees: i64 = 0n;

  add(terms: Terms): this {
    return this.count(terms, 1n);
  }

  reverse(terms: Terms): this {
    return this.count(terms, -1n);
  }

  /** Posts it all, or fails with the first account's refusal. */
  async post(): Promise<void> {
    await Promise.all([...this.postings.keys()].map((firm) => ctx.actor(Account, firm).post(this.postings.get(firm)!)));

    // Every trade concerns these few actors, and they refuse nothing. A one-way message leaves only if the
    // transaction commits, arrives exactly once, and does not lock its receiver.
    ctx.actor(House, HOUSE).collect(this.fees).send();
    this.volumes.forEach((volume, symbol) => ctx.actor(Stock, symbol).record(volume).send());
  }

  private count({ buyer, seller, symbol, qty, price }: Terms, sign: bigint): this {
    const shares = sign * BigInt(qty), cost = shares * BigInt(price), fee = sign * FEE, volume = this.volumes.get(symbol);
    this.countSide(buyer, -cost - fee, symbol, shares, price);
    this.countSide(seller, cost - fee, symbol, -shares, price);
    this.fees += 2n * fee;
    this.volumes.set(symbol, { qty: (volume?.qty ?? 0n) + shares, notional: (volume?.notional ?? 0n) + cost });
    return this;
  }

  private countSide(firm: string, cash: i64, symbol: string, qty: i64, price: u32): void {
    const posting = this.postings.get(firm);
    if (posting === undefined) return void this.postings.set(firm, { cash, shares: [{ symbol, qty, price }] });
    posting.cash += cash;
    // Shares that are netted make one lot, at the latest price.
    const lot = posting.shares.find((it) => it.symbol === symbol);
    if (lot === undefined) return void posting.shares.push({ symbol, qty, price });
    lot.qty += qty;
    lot.price = price;
  }
}
