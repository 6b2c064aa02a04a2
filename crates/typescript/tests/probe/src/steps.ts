// Handlers that change their actor with and without an undo, and then fail.

import { actor, ctx, Failure, type Forward, internal, isolated, method, overlapping, Table, view } from "crankworks";

function swallow(work: () => void): void {
  try {
    work();
  } catch {}
}

@actor
export class Jar {
  coins = 0;
  lid = { coins: 0 };
  label: [string, bigint] = ["", 0n];
  rows = new Table<string, number>();

  @method @isolated async regret(steps: string[]): Promise<void> {
    let lid: { coins: number } | undefined;
    const undoable = (place: string, change: () => unknown) => ctx.undoBy(ctx.me(Jar).add([place, -1]), change);
    for (const [how, place] of steps.map((step) => step.split(":"))) {
      // The lid is changed with no further use of `this`.
      const add = (coins = 1) => (place === "lid" ? ((lid ??= this.lid).coins += coins) : this.add([place, coins]));
      if (how === "bare") add();
      if (how === "back") add(-1);
      if (how === "undone") undoable(place, add);
      if (how === "declined") undoable(place, () => this.total() > 100 && add());
      if (how === "kept") ctx.keepOnFailure(add);
      if (how === "both") ctx.keepOnFailure(() => [add(), undoable(place, add), add()]);
      if (how === "half") swallow(() => undoable(place, () => [add(), ctx.keepOnFailure(() => {}), JSON.parse("")]));
      if (how === "nested") undoable(place, () => undoable(place, add));
      if (how === "ends") ctx.undoBy(ctx.me(Jar).add(["field", this.coins]), () => ctx.destroy());
      if (how === "goes") ctx.keepOnFailure(() => ctx.keepOnFailure(() => ctx.destroy()));
      if (how === "labels") ctx.keepOnFailure(() => (this.label = ["x".repeat(9_000) + "é".repeat(9_000) + ctx.id, 1n << 62n]));
      if (how === "wait") lid = void (await ctx.sleep(0));
    }
    await ctx.sleep(0);
    throw new Failure("no, after all");
  }

  @internal add([place, coins]: [string, number]): void {
    if (place === "field") this.coins += coins;
    if (place === "lid") this.lid.coins += coins;
    if (place === "row") this.rows.set("a", (this.rows.get("a") ?? 0) + coins);
  }

  @view total(): number {
    return this.coins + this.lid.coins + (this.rows.get("a") ?? 0);
  }

  @method @isolated static async opens(how: string): Promise<void> {
    await ctx.actor(Tin, how).open(how);
    throw new Failure("no, after all");
  }
}

@actor
export class Tin {
  coins = 0;

  @method static open(how: string): Tin {
    if (how === "bare") return new Tin();
    const tin = ctx.undoBy(ctx.me(Tin).close(), () => new Tin());
    if (how === "changed") tin.coins++;
    return tin;
  }

  @internal close(): void {
    ctx.destroy();
  }
}

/** Takes steps that change nothing, and makes updates that could be lost. */
@actor
export class Pot {
  coins = 0;
  tries = 0;
  lid = { coins: 0 };
  label?: string;
  marks: Record<string, number> = { a: 0, b: 0 };
  rows = new Table<string, number>();

  @method fill(): void {
    this.tries++;
    this.rows.set("row", 0);
  }

  @method @overlapping static async regret(how: string): Promise<void> {
    await ctx.me(Pot).idle(how);
    throw new Failure("no, after all");
  }

  @internal @isolated async idle(how: string): Promise<void> {
    await ctx.sleep(5000 + this.coins);
    const none = this.lid.coins;
    ctx.undoBy(ctx.me(Pot).addLater(), () => {
      if (how === "absent") this.rows.delete("absent");
      if (how === "same") this.rows.set("row", none);
      if (how === "unset") this.label = undefined;
      if (how === "back") this.rows.set("row", this.rows.take("row")!);
      if (how === "around") {
        this.coins++;
        ctx.keepOnFailure(() => this.rows.set("note", none));
        this.coins--;
      }
      if (how === "keptRow") ctx.keepOnFailure(() => this.rows.set("note", none));
      if (how === "keptField") ctx.keepOnFailure(() => [this.tries++, this.tries--]);
    });
  }

  @method @isolated async addOnce(): Promise<Forward<void>> {
    if (this.coins > 0) throw new Failure("it has its coins");
    return ctx.me(Pot).addLater().forward();
  }

  @internal @overlapping async addLater(): Promise<void> {
    await ctx.sleep(100);
    this.coins += 100;
  }

  @method mark(count: number): void {
    for (let nth = 0; nth < count; nth++) this.marks[`symbol${nth}`] = nth;
  }

  @method takeSteps(count: number): void {
    for (let nth = 0; nth < count; nth++) ctx.undoBy(ctx.me(Pot).fill(), () => this.rows.set(`${nth}`, this.tries++));
  }

  @view total(): number {
    return this.rows.values().reduce((sum, coins) => sum + coins, this.coins + this.lid.coins);
  }
}
