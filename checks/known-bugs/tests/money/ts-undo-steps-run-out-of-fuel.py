"""A TypeScript method that changes 50 rows, each with its undo, runs out of fuel if its actor has about 13 KB of fields.

It touches no field. Built by 96095e44, the method has fuel for over 2,400 rows, and built anew for 23.
Likewise, an isolated method that reads 70 rows, waits and then makes 1,500 calls now runs out of fuel or memory. It could make over 2,100.
Takes: plain use, and the rebuild that the changelog asks for.
Promise: "One crank has the fuel for about 3,500 calls" in docs/guide/typescript.md, and that apps keep working after an upgrade.
Cause: `undoBy` in crates/typescript/sdk/undo.ts encodes all fields at each step (`snapshot`). `beginWait` in runtime/arms.ts copies 64 reads for each call.
Control: the same 50 rows at an actor with small fields, and the same calls from an overlapping method.
"""

from kit import *

SOURCE = """
import { actor, ctx, isolated, method, overlapping, Table, type u32 } from "crankworks";

async function tellAll(book: Book): Promise<void> {
  for (let i = 0; i < 70; i++) book.rows.get(i);
  await ctx.sleep(0);
  await Promise.all(Array.from({ length: 1500 }, () => ctx.actor(Book, "other").drop(0)));
}

@actor
export class Book {
  rows = new Table<u32, boolean>();
  prices: Record<string, u32> = {};
  @method list(count: u32): void { for (let i = 0; i < count; i++) this.prices["symbol" + i] = i; }
  @method drop(row: u32): void { this.rows.delete(row); }
  @method book(): void {
    for (let i = 0; i < 50; i++) ctx.undoBy(ctx.me(Book).drop(i), () => this.rows.set(i, true));
  }
  @method @isolated async alone(): Promise<void> { await tellAll(this); }
  @method @overlapping async beside(): Promise<void> { await tellAll(this); }
}
"""
c = Live("undo-fuel", built("books", SOURCE, "typescript"), nodes=1)
c.must("book/small/book")
c.must("book/small/beside")
c.must("book/large/list", 1000)
seen = [brief(c.call(path)) for path in ("book/large/book", "book/small/alone")]
end(int(any(it[0] != 200 for it in seen)), f"50 steps and 1,500 calls gave {seen}")
