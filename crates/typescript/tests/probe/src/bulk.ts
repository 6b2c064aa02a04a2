// Actors at the edges of their room and of their lives.

import { actor, ctx, method, overlapping, Table } from "crankworks";

@actor
export class Essay {
  share = 0.5;
  text = "";

  @method swap(text: string): void {
    this.text = text;
  }

  @method shout(length: number): void {
    ctx.emit("a".repeat(length), null);
  }
}

@actor
export class Folder {
  notes = new Table<string, number>();

  constructor(public owner: string) {}

  @method static open(): Folder {
    return new Folder("ann");
  }

  @method end(): void {
    ctx.destroy();
  }

  @method @overlapping async note(): Promise<void> {
    const { notes } = this;
    await ctx.sleep(1);
    notes.set("late", 1);
  }
}

@actor
export class Pad {
  notes = new Table<string, number>();

  constructor() {
    this.notes.set("first", 0);
  }

  @method end(): void {
    ctx.destroy();
  }

  @method @overlapping async note(): Promise<void> {
    const { notes } = this;
    await ctx.sleep(1);
    notes.set("late", 1);
  }
}

@actor({ splitAbove: 1000 })
export class Depot {
  catalog: string[] = [];
  sales = 0;

  @method stock(): void {
    for (let item = 0; item < 1000; item++) this.catalog.push(`item ${item}`);
    ctx.escrow.split();
  }

  @method untouched(undos: number): void {
    while (undos-- > 0) ctx.undo(ctx.me(Depot).stock());
  }

  @method set_once(undos: number): void {
    this.sales++;
    this.untouched(undos);
  }

  @method looked(undos: number): void {
    if (this.catalog.length > 0) this.untouched(undos);
  }

  @method elsewhere(undos: number): void {
    for (; undos > 0; undos--, this.sales++) ctx.undo(ctx.actor(Pad, "p").end());
  }

  @method kept(): void {
    const { catalog } = this;
    for (const item of ["one", "two"]) {
      catalog.push(item);
      ctx.undo(ctx.me(Depot).stock());
    }
  }
}
