// Handlers that write after they have waited, in ways that the compiler cannot judge.

import { actor, ctx, method, type Migration, migrations, Table } from "crankworks";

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

  @method clear(): void {
    this.rows.delete(["a", "b"]);
  }

  @method end(): void {
    ctx.destroy();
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
}
