// Copies from before an await that take a winding way to their write. Each `error:` is part of what must be said of
// its line, and of the other lines nothing may be said.

import { actor, ctx, ensure, method, Table } from "crankworks";
import { add, keep, kept, retry } from "lib";

const pause = () => ctx.sleep(1);
let saved = 0;
const cache: Record<string, number> = {};

class Box {
  static last = 0;
  #held = 0;
  constructor(readonly first = 0) {}
  get held(): number {
    return this.#held;
  }
  set held(value: number) {
    this.#held = value;
  }
  *[Symbol.iterator]() {
    yield { n: this.first };
  }
}
class Crate extends Box {}
class Late extends Error {
  constructor(readonly count: number) {
    super();
  }
}

interface Writer {
  write(till: Till, cash: number): void;
}
const writer: Writer = { write: (till, cash) => void (till.cash = cash) }; // error: `cash` is stale

const writers = new Map<string, Writer>();
writers.set("any", { write: (till, cash) => void (till.cash = cash + 1) }); // error: `cash` is stale

const pass = (n: number, depth: number): number => (depth === 0 ? n : pass(n, depth - 1));
/** These have too many ways through them to be walked. */
const wide0 = (n: number): number => wide1(n) + wide1(n) + wide1(n) + wide1(n) + wide1(n) + wide1(n) + wide1(n) + wide1(n);
const wide1 = (n: number): number => wide2(n) + wide2(n) + wide2(n) + wide2(n) + wide2(n) + wide2(n) + wide2(n) + wide2(n);
const wide2 = (n: number): number => wide3(n) + wide3(n) + wide3(n) + wide3(n) + wide3(n) + wide3(n) + wide3(n) + wide3(n);
const wide3 = (n: number): number => wide4(n) + wide4(n) + wide4(n) + wide4(n) + wide4(n) + wide4(n) + wide4(n) + wide4(n);
const wide4 = (n: number): number => wide5(n) + wide5(n) + wide5(n) + wide5(n) + wide5(n) + wide5(n) + wide5(n) + wide5(n);
const wide5 = (n: number): number => wide6(n) + wide6(n) + wide6(n) + wide6(n) + wide6(n) + wide6(n) + wide6(n) + wide6(n);
const wide6 = (n: number): number => wide7(n) + wide7(n) + wide7(n) + wide7(n) + wide7(n) + wide7(n) + wide7(n) + wide7(n);
const wide7 = (n: number): number => wide8(n) + wide8(n) + wide8(n) + wide8(n) + wide8(n) + wide8(n) + wide8(n) + wide8(n);
const wide8 = (n: number) => (saved = n);
const fill = (box: { n: number }, n: number) => (box.n = n);

@actor
export class Till {
  cash = 0;
  sums: Record<string, number> = {};
  order = { qty: 0, note: "" };
  list: number[] = [];
  rows = new Table<string, { qty: number; paid: boolean }>();

  private async waitAndLook(): Promise<void> {
    await pause();
    ensure(this.cash < 100, "too much");
  }

  @method async smuggled(): Promise<void> {
    class Later {
      constructor(readonly count: number) {}
    }
    const all = new Map<string, Later>(), put = all.set.bind(all, "kept");
    put(new Later(this.cash));
    await this.waitAndLook();
    this.cash = all.get("kept")!.count + 1; // error: `all` is stale
  }

  @method async inClasses(): Promise<void> {
    const box = new Box(), crate = new Crate(this.cash);
    box.held = Box.last = this.cash;
    await this.waitAndLook();
    this.cash = box.held + 1; // error: `box` is stale
    this.cash = crate.first + 1; // error: `crate` is stale
    this.cash = Box.last + 1; // error: is stale
    for (const { n } of crate) this.cash = n; // error: `n` is stale
    this.cash = box.first;
  }

  @method async inGlobals(): Promise<void> {
    saved = cache.cash = this.cash;
    await this.waitAndLook();
    this.cash = saved + 1; // error: `saved` is stale
    this.cash = cache.cash + 1; // error: `cache` is stale
  }

  @method async inAPackage(): Promise<void> {
    keep(this.cash);
    await this.waitAndLook();
    this.cash = kept() + 1; // error: is stale
    this.cash = add(this.cash, 1);
  }

  @method async calledByAPackage(): Promise<void> {
    const { cash } = this;
    await retry(async () => {
      await this.waitAndLook();
      this.cash = cash + 1; // error: `cash` is stale
    });
  }

  @method async byOtherNames(given: { n: number }): Promise<void> {
    const box = { n: 0 }, alias = box, filled = { n: 0 }, { cash } = this, text = JSON.stringify(this);
    let later = () => 0, [one, other] = [0, 0];
    alias.n = given.n = cash;
    fill(filled, cash);
    later = () => cash;
    [one, other] = [other, cash];
    const promised = new Promise<number>((resolve) => resolve(cash));
    await this.waitAndLook();
    this.cash = box.n; // error: `box` is stale
    this.cash = given.n; // error: `given` is stale
    this.cash = filled.n; // error: `filled` is stale
    this.cash = later(); // error: is stale
    this.cash = one;
    this.cash = other; // error: `other` is stale
    this.cash = await promised; // error: `promised` is stale
    this.cash = pass(cash, 9); // error: `cash` is stale
    this.cash = JSON.parse(text).cash; // error: `text` is stale
    this.cash = [4, 5, 6][cash]; // error: `cash` is stale
    this.cash = cash > 0 ? 0 : 1; // error: `cash` is stale
    this.cash = given.n > 0 ? this.cash : cash + 1; // error: is stale
    this["cash"] = cash; // error: `cash` is stale
    [this.cash] = [cash]; // error: `cash` is stale
    Object.assign(this, { cash }); // error: `cash` is stale
    Reflect.set(this, "cash", cash); // error: `cash` is stale
    this.cash = +{ valueOf: () => cash }; // error: is stale
    writer.write(this, cash);
    writers.get("any")!.write(this, cash);
  }

  @method async thrown(): Promise<void> {
    try {
      const { cash } = this;
      await this.waitAndLook();
      throw new Late(cash);
    } catch (error) {
      if (error instanceof Late) this.cash = error.count; // error: `error` is stale
    }
  }

  @method async roundALoop(): Promise<void> {
    let [newest, newer, oldest] = [0, 0, 0];
    for (;;) {
      this.cash = oldest + 1; // error: `oldest` is stale
      [oldest, newer, newest] = [newer, newest, this.cash];
      await pause();
    }
  }

  @method async readBeside(): Promise<void> {
    const add = async () => {
      const { cash } = this;
      await ctx.sleep(2);
      this.cash = cash + 1; // error: `cash` is stale
    };
    await Promise.all([add(), this.waitAndLook()]);
  }

  @method async inParts(id: string): Promise<void> {
    const sum = new Box(this.sums[id]), order = { ...this.order }, list = [...this.list], sums = Object.entries(this.sums);
    await pause();
    this.sums[id] = sum.first + 1; // error: `sum` is stale
    this.sums = { ...this.sums, [id]: sum.first + 1 }; // error: `sum` is stale
    for (const [name, old] of sums) this.sums[name] = old + 1; // error: `old` is stale
    const now = this.order;
    now.qty = order.qty + 1; // error: `order.qty` is stale
    this.order = { ...order, note: now.note }; // error: `order` is stale
    this.order = { ...this.order, ...order }; // error: `order` is stale
    if (this.list.length < 9) this.list = [...list, 1]; // error: `list` is stale
    this.list = list.map((n) => n + 1); // error: `list` is stale
  }

  @method async refilled(way: number): Promise<void> {
    const old = [...this.list];
    await pause();
    if (way === 0) {
      this.list.length = 0;
      this.list.push(...old, 1); // error: `old` is stale
    } else if (way === 1) {
      this.list.splice(0, this.list.length, ...old); // error: `old` is stale
    } else if (way === 2) {
      this.list.splice(0);
      for (const n of old) this.list.unshift(n + 1); // error: `n` is stale
    } else if (way === 3) {
      this.list.splice(0, this.list.length);
      this.list.splice(0, 0, ...old); // error: `old` is stale
    } else if (this.list.length < 9) {
      this.list = [];
      this.list.push(...old); // error: `old` is stale
    }
  }

  @method async putBack(way: number): Promise<void> {
    const batch = [...this.list];
    try {
      this.list.length = 0;
      await pause();
    } catch {
      return void this.list.push(...batch);
    }
    if (way === 0) {
      const now = this.list.splice(0);
      this.list.push(...batch);
      this.list.push(...now);
    } else if (way === 1) {
      const now = [...this.list];
      this.list.length = 0;
      this.list.push(...batch, ...now);
    } else if (way === 2) {
      this.list.splice(0, 1);
      this.list.splice(0, 0, ...batch);
    } else {
      this.list.length = 0;
      this.list.push(way);
    }
  }

  @method async inRows({ id, other }: { id: string; other: string }): Promise<void> {
    const old = this.rows.get(id)!;
    await pause();
    const now = this.rows.get(other)!;
    this.rows.set(id, { ...old, paid: now.paid }); // error: `old` is stale
    this.rows.set(id, { ...this.rows.get(id)!, qty: old.qty + 1 }); // error: `old` is stale
  }

  @method async renewedInPart(isRenewed: boolean): Promise<void> {
    const box = { n: this.cash }, boxes = [1, 2].map(() => ({ n: this.cash }));
    await this.waitAndLook();
    if (isRenewed) box.n = this.cash;
    boxes[0].n = 0;
    this.cash = box.n; // error: `box` is stale
    this.cash = boxes[1].n; // error: `boxes` is stale
  }

  @method async renewedOnOneWay(isRenewed: boolean): Promise<void> {
    let cash = this.cash, other = this.cash;
    if (isRenewed) await this.waitAndLook();
    else other = 0;
    this.cash = other; // error: `other` is stale
    cash = this.cash;
    if (isRenewed) {
      await pause();
      cash = this.cash;
    }
    await this.waitAndLook();
    this.cash = cash; // error: `cash` is stale
  }

  @method async inTooManyWays(): Promise<void> {
    const sum = wide0(this.cash);
    await this.waitAndLook();
    this.cash = sum; // error: `sum` is stale
    this.cash = saved; // error: `saved` is stale
    this.cash = wide0(this.cash);
  }

  @method async askedInVain(id: string): Promise<void> {
    const old = this.rows.get(id)!;
    await pause();
    console.log(this.rows.has(id));
    this.rows.set(id, old); // error: `old` is stale
  }

  @method async throughMany(): Promise<void> {
    const { cash } = this;
    await this.waitAndLook();
    const a = (n: number) => b(n), b = (n: number) => c(n), c = (n: number) => d(n), d = (n: number) => e(n), e = (n: number) => f(n), f = (n: number) => g(n);
    const g = (n: number) => (this.cash = n); // error: `n` is stale
    a(cash);
  }
}

/** Nothing watches the work that a constructor begins. */
@actor
export class Opened {
  count = 0;

  @method static open(): Opened {
    const made = new Opened();
    void made.begin();
    return made;
  }

  private async begin(): Promise<void> {
    const { count } = this;
    await pause();
    this.count = count + 1; // error: `count` is stale
  }
}

@actor
export class Begun {
  count = 0;

  constructor() {
    const { count } = this;
    void pause().then(() => (this.count = count + 1)); // error: `count` is stale
  }
}
