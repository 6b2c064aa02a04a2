// Netting: many trades that settle together, so that each firm needs only the sum of its own.

import { actor, atomic, ensure, type i64, method, Table, type u32, type u64 } from "crankworks";
import type { Posting } from "./account.ts";
import { Net } from "./net.ts";
import { check, type Terms } from "./terms.ts";
import type { Volume } from "./totals.ts";

/** It keeps its sums as trades are entered, so that to settle costs no more than to post them. */
@actor
export class Cycle {
  private trades = new Table<u64, Terms>();
  private entered: u64 = 0n;
  private withdrawn: u64 = 0n;
  private isSettled = false;
  /** For each firm that is a party, its posting and how many sides it has. */
  private parties = new Table<string, { posting: Posting; sides: u32 }>();
  private volumes = new Table<string, Volume>();
  private fees: i64 = 0n;

  /** Enters trades, and answers with the number of the first. They are numbered in order. */
  @method @atomic({ fuel: 4 }) enter(trades: Terms[]): u64 {
    const first = this.entered;
    trades.forEach(check);
    this.count(trades, 1);
    for (const terms of trades) this.trades.set(this.entered++, terms);
    return first;
  }

  /** Takes a trade out, such as one that keeps the others from settling. */
  @method withdraw(number: u64): void {
    const terms = this.trades.take(number);
    ensure(terms !== undefined, `the cycle has no trade ${number}`);
    this.count([terms], -1);
    this.withdrawn++;
  }

  /** Settles every trade, or none if any account refuses its sum. Answers how many there were. */
  @method @atomic({ fuel: 32 }) async settle(): Promise<u64> {
    this.requireOpen();
    this.isSettled = true;
    const net = new Net();
    for (const [firm, { posting }] of this.parties) net.postings.set(firm, posting);
    for (const [symbol, volume] of this.volumes) net.volumes.set(symbol, volume);
    net.fees = this.fees;
    await net.post();
    return this.entered - this.withdrawn;
  }

  /** Adds trades to the sums or, with -1, takes them out. It reads and writes each row once. */
  private count(trades: Terms[], sign: 1 | -1): void {
    this.requireOpen();
    const net = new Net(), sides = new Map<string, number>();
    for (const terms of trades) {
      for (const firm of [terms.buyer, terms.seller]) {
        const party = sides.has(firm) ? undefined : this.parties.get(firm);
        if (party !== undefined) net.postings.set(firm, party.posting);
        sides.set(firm, (party?.sides ?? sides.get(firm) ?? 0) + sign);
      }
      const volume = net.volumes.get(terms.symbol) ?? this.volumes.get(terms.symbol);
      if (volume !== undefined) net.volumes.set(terms.symbol, volume);
      if (sign > 0) net.add(terms);
      else net.reverse(terms);
    }
    sides.forEach((count, firm) => (count > 0 ? this.parties.set(firm, { posting: net.postings.get(firm)!, sides: count }) : this.parties.delete(firm)));
    net.volumes.forEach((volume, symbol) => this.volumes.set(symbol, volume));
    this.fees += net.fees;
  }

  private requireOpen(): void {
    ensure(!this.isSettled, "the cycle has settled");
  }
}
