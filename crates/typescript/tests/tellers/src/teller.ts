// Transactions, as `crates/kernel/tests/kernel/typescript_transactions.rs` tries them. An argument `other` is a teller's id.

import { actor, atomic, type Call, ctx, ensure, Failure, foreign, type Forward, grant, isolated, method, overlapping, Table, view } from "crankworks";

/** In `rust-peer`. */
@foreign
export abstract class Purse {
  abstract spend(order: { amount: number; teller: string }): number;
}

const teller = (id: string) => ctx.actor(Teller, id);

async function addAfter(it: Teller, wait: () => PromiseLike<unknown>): Promise<void> {
  const old = it.cash;
  await wait();
  it.cash = old + 1;
}

function decline<T>(value: T): T {
  return ctx.rollBack(value);
}

/** The ways to write an arm that reads the cash, calls, and then writes what it has read. */
const ARMS: Record<string, (it: Teller, call: () => Call<number>) => PromiseLike<unknown>> = {
  async awaits(it, call) {
    const old = it.cash;
    await call();
    await (old as unknown);
    it.cash = old + 1;
  },
  chains(it, call) {
    const old = it.cash;
    return call().then(() => {}).finally(() => (it.cash = old + 1));
  },
  async returnsCall(it, call) {
    const old = it.cash;
    await (async () => call())();
    it.cash = old + 1;
  },
  async thenable(it, call) {
    const old = it.cash;
    // oxlint-disable-next-line no-thenable -- An object that is no promise, but is awaited like one, is the point.
    await { then: (done: (value: unknown) => void) => void call().then(done) };
    it.cash = old + 1;
  },
  async iterates(it, call) {
    const old = it.cash;
    for await (const _ of (async function* () { yield call(); })()) it.cash = old + 1;
  },
  gathers: (it, call) => Array.fromAsync([0], () => addAfter(it, async () => call())),
  gathersLikeAnArray: (it, call) => Array.fromAsync({ length: 1 }, () => addAfter(it, async () => call())),
  generates(it, call) {
    const steps = (async function* () {
      const old = it.cash;
      yield call();
      it.cash = old + 1;
    })();
    void steps.next();
    return steps.next();
  },
  loops(it, call) {
    const old = it.cash;
    const next = (left: number): Promise<void> => (left === 0 ? Promise.resolve() : Promise.resolve().then(() => next(left - 1)));
    return call().then(() => next(20)).then(() => (it.cash = old + 1));
  },
  async joins(it, call) {
    const old = it.cash;
    await Promise.any([Promise.race([Promise.allSettled([call(), 1]), 2]), 3]);
    it.cash = old + 1;
  },
};

const OVERREACHES: Record<string, () => unknown> = {
  sleep: () => ctx.sleep(1),
  timeout: () => teller("x").add(1).timeout(5),
  fetch: () => ctx.fetch("http://localhost/"),
  condition: () => ctx.waitUntil(() => false, 5),
  undone: () => ctx.undone("no"),
  noReturn: () => ctx.pointOfNoReturn(),
  workflow: () => teller("x").nap(),
  fromText: () => new Function("return (async () => await 1)()")(),
  inStep: () => ctx.keepOnFailure(() => void teller("x").add(1).then()),
};

@actor
export class Teller {
  cash = 0;
  drawer = { coins: 0 };
  notes = new Table<string, number>();
  noted = 0;

  @view books(): [cash: number, coins: number, noted: number] {
    return [this.cash, this.drawer.coins, this.noted];
  }

  @view arms(): string[] {
    return Object.keys(ARMS);
  }

  /** Rolls back below zero. */
  @method @grant("rust-peer") add(amount: number): number {
    this.cash += amount;
    return this.cash < 0 ? ctx.rollBack(this.cash) : this.cash;
  }

  /** Numbers a note, and fails for an empty one. */
  @method note(text: string): number {
    this.notes.set(text.slice(0, 9), ++this.noted);
    ensure(text !== "", "the note is empty");
    return this.noted;
  }

  @method static echo(length: number): string {
    return "x".repeat(length);
  }

  @method @overlapping async nap(): Promise<void> {
    await ctx.sleep(1);
  }

  @method async callBack([caller, amount]: [string, number]): Promise<number> {
    return await teller(caller).add(amount);
  }

  @method async beCalledBack(other: string): Promise<number[]> {
    this.cash += 1;
    this.drawer.coins += 1;
    const seen = await teller(other).callBack([ctx.id, 10]);
    this.drawer.coins += 1;
    return [seen, (this.cash += 100)];
  }

  /** Keeps an object of its fields across a call, whose callee adds so much here. */
  @method async keepDrawer([other, amount]: [string, number]): Promise<void> {
    const [drawer] = [this.drawer];
    drawer.coins++;
    await teller(other).callBack([ctx.id, amount]);
    drawer.coins++;
  }

  @method async regret(other: string): Promise<number> {
    this.cash += 7;
    ctx.emit("regretted", null);
    teller(other).add(1).send();
    return ctx.rollBack(await teller(other).add(7));
  }

  @method async outliveARegret(other: string): Promise<number[]> {
    this.cash += 1;
    return [await teller(other).regret(other), this.cash];
  }

  @method async addInArms([way, other]: [string, string]): Promise<number> {
    await Promise.all([1, 2, 3].map(() => ARMS[way](this, () => teller(other).note("a"))));
    return this.cash;
  }

  /** The same with so many arms. */
  @method @atomic({ fuel: 4 }) async addInManyArms([count, other]: [number, string]): Promise<number> {
    const ways = Object.values(ARMS);
    await Promise.all(Array.from({ length: count }, (_, nth) => ways[nth % ways.length](this, () => teller(other).note("a"))));
    return this.cash;
  }

  @method async noteInOrder(other: string): Promise<number[]> {
    const note = () => teller(other).note("a"), twice = async () => [await note(), await note()];
    return (await Promise.all([note(), twice(), note(), twice(), ...[1, 2].map(note)])).flat();
  }

  @method async noteAll([others, lengths]: [string[], number[]]): Promise<(number | null)[]> {
    const replies = await Promise.allSettled(lengths.map((length, nth) => teller(others[nth % others.length]).note("x".repeat(length))));
    return replies.map((it) => (it.status === "fulfilled" ? it.value : null));
  }

  @method async noteAtBoth([one, other]: [string, string]): Promise<number[]> {
    return await Promise.all([teller(one).note("a"), teller(other).note("a"), teller(one).note("a")]);
  }

  @method async hearLongReplies(other: string): Promise<number[]> {
    this.cash++;
    const replies = await Promise.all([teller(ctx.id).add(1), ...[1e6, 5, 1e6, 1e6, 1e6, 7].map((length) => teller(other).echo(length))]);
    return replies.map((it) => (typeof it === "string" ? it.length : it + this.cash++));
  }

  @method async catchFailure(other: string): Promise<[string, boolean, number]> {
    try {
      return ["", false, await teller(other).note("")];
    } catch (error) {
      return [(error as Failure).message, (error as Failure).leftNoEffect, await teller(other).note("a")];
    }
  }

  /** A failure that nothing has seen fails it whole. */
  @method leaveWork([other, text]: [string, string]): void {
    this.cash++;
    void teller(other).note(text).then(() => this.drawer.coins++);
  }

  @method async waitForLaterCode(other: string): Promise<number> {
    const { promise, resolve } = Promise.withResolvers<number>(), waiting = (async () => (await promise) + 1)();
    resolve(await teller(other).note("a"));
    return await waiting;
  }

  @method @atomic addAndForward([other, text]: [string, string]): Forward<number> {
    this.cash++;
    return teller(other).note(text).forward();
  }

  @method addAndPassOn([other, text]: [string, string]): Forward<number> {
    this.cash++;
    return teller(other).note(text).forward();
  }

  /** Each teller on the path adds one, and the last forwards to a workflow. */
  @method passOnToNap([next, ...rest]: string[]): Forward<void> {
    this.cash++;
    return (rest.length > 0 ? teller(next).passOnToNap(rest) : teller(next).nap()).forward();
  }

  @method async payroll([way, other]: [string, string]): Promise<string> {
    await teller(other).add(1);
    if (way === "method") this.add(-1);
    else if (way === "value") decline("declined");
    else if (way === "call") await Promise.all([decline("paid"), teller(other).add(1)]);
    else return decline("declined");
    return "paid";
  }

  @method payQuietly(): void {
    this.cash++;
    decline(undefined);
  }

  /** Adds one so many times, by a `then` that recurs. */
  @method async chain(turns: number): Promise<number> {
    const next = (left: number): Promise<unknown> => (left === 0 ? Promise.resolve() : teller(ctx.id).add(1).then(() => next(left - 1)));
    void next(turns);
    return this.cash;
  }

  /** Runs a loop through `then` that is written in this way, and says how much it has added. */
  @method async loop([way, turns]: [string, number]): Promise<number> {
    const [before, add] = [this.cash, () => teller(ctx.id).add(1)];
    let left = turns;
    function declared(): Promise<unknown> | undefined {
      if (left-- > 0) return Promise.resolve(add()).then(declared);
      return undefined;
    }
    const one = (n: number): Promise<unknown> => add().then(() => (n > 1 ? other(n - 1) : undefined));
    const other = async (n: number): Promise<unknown> => {
      await add();
      return Promise.resolve(n).then(async (it) => it > 1 && one(it - 1));
    };
    const retry = (): Promise<unknown> => add().then(() => --left > 0 && Promise.reject(new Error("again"))).catch(() => retry());
    const failing = (n: number): Promise<unknown> => add().then(() => (n > 1 ? failing(n - 1) : Promise.reject(new Error("the end"))));
    if (way === "declared") await declared();
    if (way === "mutual") await one(turns);
    if (way === "retry") await retry();
    if (way === "method") await this.step(turns);
    if (way === "failing" && (await failing(turns).catch((error) => error.message)) !== "the end") throw new Error("the failure was lost");
    return this.cash - before;
  }

  private step(left: number): Promise<unknown> {
    return teller(ctx.id).add(1).then(() => (left > 1 ? this.step(left - 1) : undefined));
  }

  /** What each turn of a loop sees after the later turns, where its call of the next is not its last act. */
  @method async lookBack(turns: number): Promise<number[]> {
    const seen: number[] = [];
    const next = (left: number): Promise<unknown> => teller(ctx.id).add(1).then(() => (left > 1 ? [look, guarded][left % 2](left - 1) : undefined));
    const through = (left: number): Promise<unknown> => Promise.resolve().then(() => between(left));
    const between = (left: number) => [next(left), seen.push(this.cash)][0];
    const look = (left: number) => through(left);
    const guarded = (left: number) =>
      Promise.resolve().then(() => {
        try {
          return next(left);
        } finally {
          seen.push(this.cash);
        }
      });
    void next(turns);
    return seen;
  }

  /** Leaves a generator early that has awaited often, and whose `finally` awaits twice. */
  @method async leaveEarly(other: string): Promise<number> {
    async function* steps() {
      try {
        for (let turn = 0; turn < 30; turn++) await teller(other).add(1);
        yield;
      } finally {
        await teller(other).add(100);
        await teller(other).add(1000);
      }
    }
    for await (const _ of steps()) break;
    return await teller(other).add(0);
  }

  @method async descend([other, depth]: [string, number]): Promise<number> {
    this.cash++;
    return depth === 0 ? 0 : 1 + (await teller(other).descend([ctx.id, depth - 1]));
  }

  @method async spin(turns: number): Promise<void> {
    for (this.cash++; turns > 0; turns--);
  }

  @method @atomic({ fuel: 4 }) async spinLonger([other, turns]: [string, number]): Promise<void> {
    await teller(other).spin(turns);
  }

  @method async overreach(way: string): Promise<void> {
    this.cash++;
    await OVERREACHES[way]();
  }

  @method @isolated async rollBackAWorkflow(): Promise<void> {
    return ctx.rollBack();
  }

  @method @overlapping async inlineATransaction(): Promise<void> {
    await this.beCalledBack("x");
  }

  /** A transaction with an undo, and with a change after its call that has one only if asked for. */
  @method async lend([other, isCovered]: [string, boolean]): Promise<void> {
    ctx.undoBy(ctx.me(Teller).add(-5), () => (this.cash += 5));
    await teller(other).books();
    if (isCovered) ctx.undoBy(ctx.me(Teller).add(-1), () => this.cash++);
    else this.cash++;
  }

  @method @overlapping async borrowAndFail([other, isCovered]: [string, boolean]): Promise<void> {
    await teller(other).lend([ctx.id, isCovered]);
    throw new Failure("no, after all");
  }

  /** Rust's purse calls this teller back, and then refuses to go below zero. */
  @method @grant("rust-peer") async drawOn([purse, amount]: [string, number]): Promise<number[]> {
    this.cash++;
    return [await ctx.actor(Purse, purse).spend({ amount, teller: ctx.id }), this.cash];
  }
}

/** Checks a flag, and then waits for funds. */
@actor({ split: true, movedBy: ["deal"] })
export class Firm {
  isFrozen = false;

  @method fund(cash: number): void {
    ctx.escrow.deposit({ cash });
  }

  @method freeze(): void {
    this.isFrozen = true;
  }

  @view check(): void {
    ensure(!this.isFrozen, "the firm is frozen");
  }

  @view cash(): number {
    return Number(ctx.escrow.total("cash"));
  }
}

@actor
export class Deal {
  @method async settle([from, to]: [string, string]): Promise<void> {
    await ctx.actor(Firm, from).check();
    await ctx.transfer([{ type: Firm, from, to, asset: "cash", amount: 500 }], { until: Date.now() + 60_000 });
  }
}
