// Actors at the edges of their room and of their lives.

import { actor, ctx, method, Table } from "crankworks";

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

  @method async note(): Promise<void> {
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

  @method async note(): Promise<void> {
    const { notes } = this;
    await ctx.sleep(1);
    notes.set("late", 1);
  }
}
