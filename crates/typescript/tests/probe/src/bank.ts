// Calls, waits and undo. Whatever happens, no money may be made or lost.

import { actor, ctx, ensure, Failure, type Forward, internal, method, overlapping, Table, type u32, type u64, view } from "crankworks";

export interface Transfer {
  to: string;
  amount: u64;
  /** How long to wait between taking the money and paying it in. */
  pauseMs?: u32;
  /** Or a gate to wait at, until it is open. */
  gate?: string;
}

/** Holds money. */
@actor
export class Account {
  sent: u32 = 0;
  /** What came from each account. */
  payers = new Table<string, u64>();

  constructor(private cash: u64) {}

  @method static open(cash: u64): Account {
    return new Account(cash);
  }

  @method add(amount: u64): u64 {
    return (this.cash += amount);
  }

  @internal take(amount: u64): void {
    ensure(this.cash >= amount, "not enough");
    ctx.undoBy(ctx.me(Account).add(amount), () => (this.cash -= amount));
  }

  /** Answers with what the other account then has. */
  @method @overlapping async transfer({ to, amount, pauseMs, gate }: Transfer): Promise<u64> {
    this.take(amount);
    if (pauseMs !== undefined) await ctx.sleep(pauseMs);
    if (gate !== undefined) await ctx.actor(Gate, gate).pass();
    const theirs = await ctx.actor(Account, to).receive(amount);
    this.sent += 1;
    return theirs;
  }

  @internal("account") receive(amount: u64): u64 {
    const { caller } = ctx;
    ensure(caller.kind === "actor", "only accounts pay in");
    this.payers.set(caller.id, (this.payers.get(caller.id) ?? 0n) + amount);
    return (this.cash += amount);
  }

  @view statement() {
    return { cash: this.cash, sent: this.sent, payers: Object.fromEntries(this.payers) };
  }

  @method @overlapping async close(): Promise<void> {
    ctx.destroy();
    await ctx.sleep(0);
  }

  /** Waits until it has been closed, and then touches its state. */
  @method @overlapping async outlive(): Promise<u64> {
    await ctx.me(Account).close();
    return this.cash;
  }
}

@actor
export class Gate {
  isOpen = false;

  @method open(): void {
    this.isOpen = true;
  }

  @internal @overlapping async pass(): Promise<void> {
    while (!this.isOpen) await ctx.sleep(500);
  }
}

@actor({ vats: 16 })
export class Teller {
  @method @overlapping async total(accounts: string[]): Promise<u64> {
    const statements = await Promise.all(accounts.map((id) => ctx.actor(Account, id).statement()));
    return statements.reduce((sum, statement) => sum + statement.cash, 0n);
  }

  @method pass(to: string): Forward<u64> {
    return ctx.actor(Account, to).add(1n).forward();
  }

  @method tip(to: string): void {
    ctx.actor(Account, to).add(1n).send();
  }

  /** Takes an amount from each account, and then fails. */
  @method @overlapping async charge({ from, amount }: { from: string[]; amount: u64 }): Promise<void> {
    await Promise.all(from.map((id) => ctx.actor(Account, id).take(amount)));
    throw new Failure("out of stock");
  }

  /** Pays in, by a method that has no undo, and then thinks better of it. */
  @method @overlapping async regret(to: string): Promise<void> {
    await ctx.actor(Account, to).add(5n);
    throw new Failure("on second thoughts");
  }

  @method @overlapping async stall(to: string): Promise<void> {
    await ctx.actor(Account, to).take(0n);
    ctx.pointOfNoReturn();
    await ctx.sleep(0);
    throw new Failure("too late");
  }

  /** The kinds of failure that it is told of. */
  @method @overlapping async mishaps(from: string): Promise<string[]> {
    const account = ctx.actor(Account, from);
    const calls = [
      account.transfer({ to: from, amount: 1n << 62n }),
      account.receive(1n),
      account.transfer({ to: from, amount: 0n, pauseMs: 3_600_000 }).timeout(1),
    ];
    return Promise.all(calls.map((call) => call.then(String, (failure: Failure) => failure.kind)));
  }

  @method nothing(): void {}
}
