// One firm's cash and shares.

import { actor, ctx, Failure, type i64, internal, method, Table, type u32, type u64, view } from "crankworks";

/** Shares that were bought together. */
export interface Lot {
  qty: i64;
  price: u32;
}

/** What an account gains. Amounts that it loses are negative. */
export interface Posting {
  cash: i64;
  shares: (Lot & { symbol: string })[];
}

interface Opening {
  cash: u32;
  limit: u32;
  holdings?: Record<string, u32>;
}

interface Statement {
  cash: i64;
  limit: u32;
  is_frozen: boolean;
  holdings: Record<string, i64>;
}

@actor
export class Account {
  private isFrozen = false;
  /** By symbol, and then from the oldest. */
  private purchases = new Table<[string, u64], Lot>();
  private lotsMade: u64 = 0n;
  /** The sum of its lots of each symbol, so that a statement need not read them all. */
  private holdings = new Table<string, i64>();

  /** `limit` is how far the cash may go below zero. */
  constructor(private cash: i64, private limit: u32) {}

  /** Opens the account. */
  @method static open({ cash, limit, holdings = {} }: Opening): Account {
    const account = new Account(BigInt(cash), limit);
    for (const [symbol, qty] of Object.entries(holdings)) account.change(symbol, BigInt(qty), 0);
    return account;
  }

  /** Stops or allows trading. Once a freeze is confirmed, nothing more is posted. */
  @method freeze(isFrozen: boolean): void {
    this.isFrozen = isFrozen;
  }

  @internal("trade", "cycle") post({ cash, shares }: Posting): void {
    if (this.isFrozen) refuse("is frozen");
    if ((this.cash += cash) < -this.limit) refuse("is over its limit");
    for (const { symbol, qty, price } of shares) this.change(symbol, qty, price);
  }

  /** Its cash, and the sum of its lots of each symbol. */
  @view statement(): Statement {
    return { cash: this.cash, limit: this.limit, is_frozen: this.isFrozen, holdings: Object.fromEntries(this.holdings) };
  }

  /** Its oldest hundred lots of a symbol. */
  @view lots(symbol: string): Lot[] {
    return this.purchases.values({ under: symbol }).take(100).toArray();
  }

  private change(symbol: string, qty: i64, price: u32): void {
    const held = (this.holdings.get(symbol) ?? 0n) + qty;
    if (held < 0n) refuse(`is short of ${symbol}`);
    if (held === 0n) this.holdings.delete(symbol);
    else this.holdings.set(symbol, held);
    if (qty > 0n) this.purchases.set([symbol, this.lotsMade++], { qty, price });
    if (qty < 0n) this.deliver(symbol, -qty);
  }

  /** Takes shares from the oldest lots. */
  private deliver(symbol: string, due: i64): void {
    for (const [key, { qty, price }] of this.purchases.entries({ under: symbol })) {
      if (qty > due) return this.purchases.set(key, { qty: qty - due, price });
      this.purchases.delete(key);
      if ((due -= qty) === 0n) return;
    }
  }
}

function refuse(why: string): never {
  throw new Failure(`account ${ctx.id} ${why}`);
}
