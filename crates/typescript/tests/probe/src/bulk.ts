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
  /** Makes the fields no plain type, so that to encode them is dear. */
  note?: unknown;

  @method stock(): void {
    for (let item = 0; item < 1000; item++) this.catalog.push(`item ${item}`);
    ctx.escrow.deposit({ stock: 1_000_000 });
    ctx.escrow.split();
  }

  @method untouched(undos: number): void {
    while (undos-- > 0) ctx.undoBy(ctx.me(Depot).stock(), () => this.sales++);
  }

  @method looked(undos: number): void {
    if (this.catalog.length > 0) this.untouched(undos);
  }

  @method @overlapping async order(lines: number): Promise<void> {
    for (let line = 0; line < lines; line++) await ctx.escrow.applyUndoable({ stock: -this.catalog[line].length });
  }
}

@actor
export class Payroll {
  paid = 0;

  @method pay(): number {
    return ++this.paid;
  }

  @method @overlapping async run(size: number): Promise<number> {
    return (await Promise.all(Array.from({ length: size }, (_, payee) => ctx.actor(Payroll, `${ctx.id}-${payee}`).pay()))).length;
  }
}
