// Lists that lose what another has added, and correct handlers that look like them. Each `error:` is part of what must be
// said of its line, and of the other lines nothing may be said.

import { actor, ctx, method, Table } from "crankworks";

const pause = () => ctx.sleep(1);
const MOST = 100;

@actor
export class Queue {
  list: number[] = [];
  spare?: number[];
  day = 0;
  book = { name: "", items: [] as number[] };
  groups: Record<string, number[]> = {};
  rows = new Table<string, { name: string; items: number[] }>();

  private isEmpty(): boolean {
    return this.list.length === 0;
  }

  @method async dropsInALoop(way: number): Promise<void> {
    const old = [...this.list];
    await pause();
    if (way === 0) {
      while (this.list.length > 0) this.list.pop();
      this.list.push(...old); // error: `old` is stale
    } else if (way === 1) {
      while (!this.isEmpty()) {
        this.list.shift();
      }
      for (const n of old) this.list.push(n); // error: `n` is stale
    } else if (way === 2) {
      while (this.list.pop() !== undefined);
      this.list.push(...old); // error: `old` is stale
    } else if (way === 3) {
      for (let index = this.list.length - 1; index >= 0; index--) this.list.splice(index, 1);
      this.list.push(...old); // error: `old` is stale
    } else if (way === 4) {
      const { list } = this, count = list.length;
      for (let index = 0; index < count; index++) list.pop();
      list.unshift(...old); // error: `old` is stale
    } else if (way === 5) {
      for (const _ of [...this.list]) this.list.pop();
      this.list.push(...old); // error: `old` is stale
    } else {
      do this.list.pop();
      while (this.list.length);
      this.list.push(...old); // error: `old` is stale
    }
  }

  @method async dropsAtOnce(way: number): Promise<void> {
    const old = [...this.list];
    await pause();
    const count = this.list.length;
    if (way === 0) {
      if (count > 0) this.list.length = 0;
      this.list.push(...old); // error: `old` is stale
    } else if (way === 1) {
      this.list.splice(0, count, ...old); // error: `old` is stale
    } else if (way === 2) {
      this.list.splice(-count);
      this.list.push(...old); // error: `old` is stale
    } else if (way === 3) {
      if (count > 0) this.list = new Array<number>();
      this.list.push(...old); // error: `old` is stale
    } else if (way === 4) {
      this.list = [way];
      this.list.push(...old); // error: `old` is stale
    } else if (way === 5) {
      const made: number[] = [];
      this.list = made;
      made.push(...old); // error: `old` is stale
    } else if (way === 6) {
      this.list.length = 0;
      Array.prototype.push.apply(this.list, old); // error: `old` is stale here: `this.list` may have been emptied
    } else if (way === 7) {
      this.list = [];
      this.list = [...this.list, ...old]; // error: `old` is stale
    } else {
      this.list.length = 0;
      this.list = this.list.concat(old); // error: `old` is stale
    }
  }

  @method async dropsWhatHoldsIt({ id, way }: { id: string; way: number }): Promise<void> {
    const old = [...this.book.items], group = [...this.groups[id]], { items } = this.rows.get(id)!;
    await pause();
    if (way === 0) {
      this.book = { name: this.book.name, items: [] };
      this.book.items.push(...old); // error: `old` is stale
    } else if (way === 1) {
      this.book = { ...this.book, items: [] };
      this.book.items.push(...old); // error: `old` is stale
    } else if (way === 2) {
      this.rows.set(id, { ...this.rows.get(id)!, items: [] });
      const row = this.rows.get(id)!;
      row.items.push(...items); // error: `items` is stale
      this.rows.set(id, row);
    } else {
      if (way > 9) this.groups[id] = [];
      this.groups[id].push(...group); // error: `group` is stale
    }
  }

  @method async putsBack(way: number): Promise<void> {
    const batch = [...this.list], failed = batch.filter((n) => n > 0);
    await pause();
    if (way === 0) while (this.list.length > MOST) this.list.shift();
    else if (way === 1) while (this.list.length + failed.length > way) this.list.shift();
    else if (way === 2) while (this.list.length > 0 && this.list[0] < Date.now()) this.list.shift();
    else if (way === 3) while (this.list.length > 0) ctx.emit("sent", this.list.shift());
    else if (way === 4) for (const _ of batch) this.list.shift();
    else if (way === 5) for (const n of batch) this.list.splice(this.list.indexOf(n), 1);
    else if (way === 6) this.list.splice(0, batch.length);
    else if (way === 7) this.list.splice(0, this.list.length - MOST);
    else if (way === 8) this.list = this.list.filter((n) => !batch.includes(n));
    else if (way === 9) this.list = this.list.slice(batch.length);
    else if (way === 10) for (let index = 0; index < batch.length; index++) this.list.shift();
    else if (way === 11) for (let index = this.list.length - 1; index >= 0; index--) if (this.list[index] < 0) this.list.splice(index, 1);
    this.list.push(...failed);
    this.list = [...this.list, ...failed];
  }

  @method async keepsWhatIsThere(way: number): Promise<void> {
    const batch = this.list.splice(0);
    await pause();
    const now = [...this.list], kept: number[] = [];
    if (way === 0) {
      this.list = [];
      this.list.push(...now);
    } else if (way === 1) {
      this.list = [];
      this.list = [...batch, ...now];
    } else if (way === 2) {
      for (const n of now) if (n > 0) kept.push(n);
      this.list = kept;
      kept.push(...batch);
    } else {
      this.list = JSON.parse(JSON.stringify(now));
    }
    this.list.push(...batch);
  }

  @method async beginsAList({ id, way }: { id: string; way: number }): Promise<void> {
    const group = this.groups[id].splice(0), spare = [...(this.spare ?? [])], { items } = this.rows.take(id)!;
    await pause();
    if (way === 0) this.groups[id] ??= [];
    else if (way === 1) this.groups[id] = this.groups[id] || [];
    else if (!Object.hasOwn(this.groups, id)) this.groups[id] = [];
    else if (!Array.isArray(this.groups[id])) this.groups[id] = [];
    this.groups[id].push(...group);
    const list = this.groups[id] ?? [];
    list.push(...group);
    this.groups[id] = list;
    if (way === 0) (this.spare ??= []).push(...spare);
    if (way === 1) (this.spare ?? (this.spare = [])).push(...spare);
    if (!this.spare) this.spare = [];
    this.spare.push(...spare);
    if (!this.rows.has(id)) this.rows.set(id, { name: id, items: [] });
    const row = this.rows.get(id) ?? { name: id, items: [] };
    row.items.push(...items);
    this.rows.set(id, row);
    const other = way > 0 ? this.rows.get(id)! : { name: id, items: [] as number[] };
    other.items.push(...items);
    this.rows.set(id, other); // error: `other` is stale
    const made = this.rows.get(id) ?? { name: id, items };
    await pause();
    console.log(this.rows.get(id));
    this.rows.set(id, made); // error: `made` is stale
  }

  @method async gathersWhatFailed(): Promise<void> {
    const failed: number[] = [];
    while (this.list.length > 0) {
      const batch = this.list.slice();
      this.list = [];
      for (const n of batch) await pause().catch(() => failed.push(n));
    }
    this.list.push(...failed);
    this.list = [...failed, ...this.list];
  }

  @method async rollsOver(): Promise<void> {
    const batch = this.list.splice(0), spare = [...(this.spare ?? [])];
    await pause();
    for (const n of batch) {
      if (this.list.length >= MOST) {
        ctx.emit("full", this.list);
        this.list = [];
      }
      this.list.push(n);
    }
    if (!Array.isArray(this.spare)) this.spare = [];
    this.spare.push(...spare);
  }

  @method async dropsByARule(way: number): Promise<void> {
    const last = this.list.at(-1) ?? 0, batch = this.list.splice(0);
    await pause();
    const { list } = this;
    if (way === 0) {
      if (this.day !== Date.now()) this.list = [];
    } else if (way === 1) {
      if (this.list.length > MOST) this.list.length = 0;
    } else if (list.length >= 10) {
      ctx.emit("full", list);
      this.list = [];
    }
    this.list.push(last, ...batch);
  }

  @method async rollsBackByARule(hasFailed: boolean): Promise<void> {
    const old = [...this.list];
    await pause();
    if (this.day !== Date.now()) {
      this.list = [];
      this.list.push(...old); // error: `old` is stale
    } else {
      if (hasFailed) this.list = [];
      if (hasFailed) this.list.push(...old); // error: `old` is stale
    }
  }

  @method async beginsAnotherRow(id: string): Promise<void> {
    const { items } = this.rows.take(id)!;
    await pause();
    this.rows.set(`${id}/done`, { name: id, items: [] });
    this.rows.set(id, { name: id, items: [...this.rows.get(id)!.items, ...items] });
  }

  @method async flushes(): Promise<void> {
    while (this.list.length > 0) {
      const batch = [...this.list];
      try {
        this.list = [];
        await pause();
      } catch {
        this.list = [...batch, ...this.list];
        this.list.push(...batch);
      }
    }
  }
}
