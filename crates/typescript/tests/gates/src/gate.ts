// An actor whose handlers wait for each other. `crates/kernel/tests/bank/src/gate.rs` is the same in Rust.

import { actor, ctx, isolated, method, overlapping, Table } from "crankworks";

@actor
export class Gate {
  level = 0;
  readonly marks = new Table<string, number>();

  @method @overlapping async pass([what, least, timeoutMs]: [string, number, number]): Promise<number | null> {
    return (await ctx.waitUntil(() => this.measure(what) >= least, timeoutMs)) ? this.measure(what) : null;
  }

  @method @isolated async take(readsFirst: boolean): Promise<number> {
    if (readsFirst) this.measure("level");
    await ctx.waitUntil(() => this.level > 0, Infinity);
    return --this.level;
  }

  @method @isolated async dawdle(): Promise<void> {
    await ctx.waitUntil(() => this.level > 0, Infinity);
    await ctx.sleep(60_000);
    this.level--;
  }

  @method @overlapping async oblige(): Promise<boolean> {
    const wait = ctx.waitUntil(() => this.level > 0, Infinity);
    this.raise();
    return await wait;
  }

  @method @overlapping async meddle(): Promise<boolean> {
    return await ctx.waitUntil(() => (ctx.emit("looked", null), true), Infinity);
  }

  /** The wait that loses must not hold back the answer. */
  @method @overlapping async either(): Promise<boolean> {
    return await Promise.race([ctx.waitUntil(() => this.level > 0, Infinity), ctx.waitUntil(() => this.level < 0, Infinity)]);
  }

  @method raise(): void {
    this.level++;
  }

  @method mark(name: string): void {
    this.marks.set(name, this.measure(name) + 1);
  }

  measure(what: string): number {
    if (what === "level") return this.level;
    if (what === "rows") return [...this.marks.keys()].length;
    return what.split("+").reduce((sum, name) => sum + (this.marks.get(name) ?? 0), 0);
  }
}
