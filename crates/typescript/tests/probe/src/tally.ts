// Handlers that write after they have waited, in ways that the compiler cannot judge.

import { actor, ctx, method, type Migration, migrations, Table } from "crankworks";

declare const __engine: any[];

const pause = () => ctx.sleep(1);

@actor
export class Tally {
  count = 0;
  names: string[] = [];
  rows = new Table<[string, string], number>();

  /** What another does meanwhile. */
  @method change(): void {
    this.count += 10;
    this.names.push("other");
    this.rows.set(["a", "b"], 10);
  }

  @method idle(): void {}

  /** These two leave values that had the same digest when that had 31 bits. */
  @method oneTwin(): void {
    this.count = 140_210_445;
    this.rows.set(["a", "b"], 414_572_056);
  }

  @method otherTwin(): void {
    this.count = 588_211_539;
    this.rows.set(["a", "b"], 1_041_556_265);
  }

  /** The digests of the first bytes of 0, 1, 2 and so on. */
  @method static digests(lengths: number[]): string[] {
    const [bytes, , , , , , digest] = __engine, start = 1 << 20;
    return lengths.map((length) => {
      bytes.set(Array.from({ length }, (_, index) => index % 256), start);
      return digest(start, length);
    });
  }

  @method clear(): void {
    this.rows.delete(["a", "b"]);
  }

  @method end(): void {
    ctx.destroy();
  }

  @method resets(): void {
    Object.assign(this, new Tally());
  }

  @method beginsAgain(withRow: boolean): void {
    ctx.destroy();
    if (withRow) this.rows.set(["a", "b"], 1);
    else this.count = 1;
  }

  @method async number(): Promise<void> {
    const { count } = this;
    await pause();
    await pause();
    this.count = count + 1;
  }

  @method async copy(): Promise<void> {
    const names = [...this.names];
    await pause();
    this.names = [...names, "own"];
  }

  @method leftBehind(): void {
    const { count } = this;
    void pause().then(() => Object.assign(this, { count: count + 1 }));
  }

  @method async row(): Promise<void> {
    const row = this.rows.get(["a", "b"]) ?? 0;
    await pause();
    this.rows.set(["a", "b"], row + 1);
  }

  @method async ifAbsent(): Promise<void> {
    if (this.rows.has(["a", "b"])) return;
    await pause();
    this.rows.set(["a", "b"], 1);
  }

  /** It would mean to overwrite, but nothing shows that. */
  @method async reset(): Promise<void> {
    if (this.count < 0) return;
    await pause();
    this.count = 0;
  }

  @method async manyRows(): Promise<void> {
    const row = this.rows.get(["a", "b"]) ?? 0;
    await this.readOthers(256);
    await pause();
    this.rows.set(["a", "b"], row + 1);
  }

  @method async tooManyRows(): Promise<void> {
    const row = this.rows.get(["a", "b"]) ?? 0;
    await this.readOthers(5_000);
    await pause();
    this.rows.set(["a", "b"], row + 1);
  }

  @method async afterTooManyRows(): Promise<void> {
    await this.readOthers(5_000);
    await pause();
    this.rows.set(["new", "row"], 1);
    this.rows.set(["a", "b"], (this.rows.get(["a", "b"]) ?? 0) + 1);
  }

  private async readOthers(count: number): Promise<void> {
    for (let other = 1; other <= count; other++) {
      this.rows.get(["other", String(other)]);
      if (other % 1_000 === 0) await pause();
    }
  }

  @method async paidOut(): Promise<void> {
    this.rows.get(["a", "b"]);
    await pause();
    this.rows.delete(["a", "b"]);
  }

  @method async scanned(): Promise<void> {
    const [[key, row]] = this.rows.entries();
    await pause();
    this.rows.set(key, row + 1);
  }

  @method async readAgain(): Promise<void> {
    for (let round = 0; round < 2; round++) {
      this.count++;
      this.rows.set(["a", "b"], (this.rows.get(["a", "b"]) ?? 0) + 1);
      await pause();
    }
  }

  @method async neverRead(): Promise<void> {
    this.count = 1;
    this.rows.get(["a,b", ""]);
    await pause();
    this.count = 2;
    this.rows.set(["a", "b"], 2);
  }

  @method async ownChanges(): Promise<void> {
    const { count } = this;
    for (const step of [1, 2, 3]) {
      this.count = count + step;
      await pause();
    }
  }
}

const withNote: Migration<number, { count: number; note: string }> = {
  up: (count, replaced) => ({ count, note: replaced?.note ?? "" }),
  down: ({ count }) => count,
  isMove: (taken, added) => (taken === 0 ? undefined : added === taken + 1),
  mayDrop: ({ note }) => note === "a",
};

@actor
export class Noted {
  @migrations(withNote) rows = new Table<string, { count: number; note: string }>();
}

interface Order {
  id: string;
  status: string;
}

/** Its handlers write orders of their own making, and read none. */
@actor
export class Orders {
  last?: Order;
  rows = new Table<string, Order>();

  @method idle(): void {}

  @method cancel(): void {
    this.last = { id: "a", status: "cancelled" };
    this.save(this.last);
  }

  private save(order: Order): void {
    this.rows.set(order.id, order);
  }

  @method async savesAgain(): Promise<void> {
    const order = { id: "a", status: "new" };
    this.save(order);
    await pause();
    order.status = "paid";
    this.save(order);
  }

  @method async spreads(): Promise<void> {
    const order = { id: "a", status: "" };
    this.last = { ...order, status: "new" };
    await pause();
    this.last = { ...order, status: "paid" };
  }

  @method async savesAllAgain(): Promise<void> {
    const orders = ["a", "b"].map((id) => ({ id, status: "new" }));
    for (const order of orders) this.save(order);
    await pause();
    for (const order of orders) this.save({ ...order, status: "paid" });
  }

  @method async savesInRounds(): Promise<void> {
    const order = { id: "a", status: "" };
    for (const status of ["new", "paid"]) {
      this.save({ ...order, status });
      await pause();
    }
  }

  @method async savesEachInRounds(): Promise<void> {
    for (let index = 0; index < 1; index++) {
      const order = { id: String.fromCharCode(97 + index), status: "" };
      for (const status of ["new", "paid"]) {
        this.rows.set(order.id, { ...order, status });
        await pause();
      }
    }
  }

  @method async savesTheFirstInRounds(ids: string[] | null): Promise<void> {
    const order = { id: "a", status: "" };
    for (const status of ["new", "paid"]) {
      this.rows.set(ids?.[0] ?? "a", { ...order, status });
      await pause();
    }
  }

  @method async savesAllInRounds(ids: string[] | null): Promise<void> {
    const order = { id: "", status: "" };
    for (const status of ["new", "paid"]) {
      for (const id of ids ?? ["a"]) this.save({ ...order, id, status });
      await pause();
    }
  }

  @method async savesOneByOneInRounds(ids: string[] | null): Promise<void> {
    const order = { id: "", status: "" };
    for (const id of ids ?? ["a"]) {
      for (const status of ["new", "paid"]) {
        this.rows.set(id, { ...order, status });
        await pause();
      }
    }
  }

  @method async overwrites(): Promise<void> {
    for (const status of ["new", "paid"]) {
      this.save((this.last = { id: "a", status }));
      await pause();
    }
  }

  @method async loadsInBulk(): Promise<void> {
    for (const order of ["a", "a"].map((id) => ({ id, status: "new" }))) {
      this.save(order);
      await pause();
    }
  }

  @method async loadsByIndex(): Promise<void> {
    const orders: Order[] = JSON.parse('[{"id":"a","status":"new"},{"id":"a","status":"paid"}]');
    for (let index = 0; index < orders.length; index++) {
      this.save(orders[index]);
      await pause();
    }
  }

  @method async loadsFromATemplate({ ids, template }: { ids: string[]; template: Order }): Promise<void> {
    let count = 0;
    for (const id of ids) {
      this.save({ ...template, id });
      if (++count % 500 === 0) await pause();
    }
  }

  @method async loadsByNumber({ ids, template }: { ids: string[]; template: Order }): Promise<void> {
    for (let index = 0; index < ids.length; index++) {
      this.rows.set(`row ${index}`, template);
      if (index % 500 === 0) await pause();
    }
  }

  @method async loadsByPlace({ ids, template }: { ids: string[]; template: Order }): Promise<void> {
    for (let index = 0; index < ids.length; index++) {
      this.rows.set(ids[index], template);
      if (index % 500 === 0) await pause();
    }
  }

  @method async readsEachFirst(ids: string[] | null): Promise<void> {
    const order = { id: "", status: "" };
    for (const status of ["new", "paid"]) {
      for (const id of ids ?? ["a"]) if (this.rows.get(id)?.status !== status) this.rows.set(id, { ...order, status });
      await pause();
    }
  }

  @method async readsFirst(): Promise<void> {
    const order = { id: "a", status: "new" };
    this.save(order);
    await pause();
    if (this.rows.get("a")) this.save(order);
  }
}

@actor
export class Roll {
  list: { readonly names: string[] } = { names: [] };

  @method idle(): void {}

  @method async frozenInPart(): Promise<void> {
    const list = { names: ["first"], itself: {} };
    this.list = Object.freeze(Object.assign(list, { itself: list }));
    await pause();
    list.names.push("second");
  }

  @method async inherited(): Promise<void> {
    const names = ["first"];
    this.list = Object.create({ names });
    await pause();
    names.push("second");
  }

  @method async behindAGetter(): Promise<void> {
    let names = ["first"];
    const list = {
      get names() {
        return names;
      },
      add: (name: string) => (names = [...names, name]),
    };
    this.list = list;
    await pause();
    list.add("second");
  }

  @method async besideBytes(): Promise<void> {
    const list = { names: ["first"], bytes: Uint8Array.of(1) };
    this.list = list;
    await pause();
  }
}
