// Handlers that read their actor, wait while another delivery runs, and then act.

import { actor, ctx, type Forward, isolated, method, overlapping, Table, view } from "crankworks";

const pause = () => ctx.sleep(1_000_000);

/** Each is what a handler does before it waits, and gives what it does afterwards. */
const WAYS: Record<string, (me: Tally) => () => unknown> = {
  number(me) {
    const { count } = me;
    return () => (me.count = count + 1);
  },
  // These three write the very value that the other delivery has stored.
  maximum(me) {
    const { count } = me;
    return () => (me.count = Math.max(me.count, count + 10));
  },
  member(me) {
    const { level } = me.dials[0];
    return () => (me.dials[0].level = level + 10);
  },
  row(me) {
    const row = me.rows.get("a") ?? 0;
    return () => me.rows.set("a", row + 10);
  },
  copy(me) {
    const names = [...me.names];
    return () => Object.assign(me, { names: [...names, "own"] });
  },
  refill(me) {
    const names = [...me.names];
    return () => me.names.splice(0, Infinity, ...names);
  },
  ifAbsent: (me) => (me.rows.has("a"), () => me.rows.set("a", 1)),
  ifUnset: (me) => (void ("note" in me), () => delete me.note),
  scanned: (me) => (me.rows.keys().toArray(), () => me.rows.delete("a")),
  savedAgain: (me) => (me.rows.set("a", 1), () => me.rows.set("a", 1)),
  ifExists: () => (void ctx.exists, () => ctx.destroy()),
  asksItself(me) {
    const asked = ctx.me(Tally).counted().then();
    return async () => {
      const count = await asked;
      me.count = count + 1;
    };
  },
  caught: (me) => (void me.count, () => (async () => me.count++)().catch(() => {})),
  calls: (me) => (void me.count, () => ctx.actor(Tally, "payee").change()),
  sends: (me) => (void me.count, () => ctx.actor(Tally, "payee").change().send()),
  holds: (me) => (void me.count, async () => (await ctx.escrow.hold({ cash: 1 })).commit()),
  applies: (me) => (void me.count, () => ctx.escrow.apply({ cash: 1 })),
  deposits: (me) => (void me.count, () => ctx.escrow.deposit({ cash: 1 })),

  readsLate: (me) => () => me.count++,
  onlyReads: (me) => (void me.count, () => JSON.stringify([me.dials, me.names.toSorted(), me.rows.get("a")])),
  endsHold(me) {
    const held = ctx.escrow.hold({ cash: me.count + 1 });
    return async () => (await held).commit();
  },
};

const untyped: any = { pause, WAYS };

@actor({ split: true })
export class Tally {
  count = 0;
  names: string[] = [];
  dials = [{ level: 0 }];
  note?: string;
  rows = new Table<string, number>();

  @method @isolated async alone(way: string): Promise<void> {
    const act = WAYS[way](this);
    await pause();
    await ctx.sleep(1);
    await act();
  }

  @method @overlapping async together(way: string): Promise<void> {
    const act = WAYS[way](this);
    await pause();
    await act();
  }

  @method @overlapping callsAlone(way: string): Promise<void> {
    return this.alone(way);
  }

  /** The build cannot see that it waits. */
  @method unmarked(way: string): void {
    untyped.pause().then(untyped.WAYS[way](this));
  }

  @method change(): void {
    this.count += 10;
    this.dials[0].level += 10;
    this.names.push("other");
    this.rows.set("a", 10);
  }

  @method @isolated async deposit(amount: number): Promise<void> {
    await ctx.me(Tally).setCount(this.count + amount);
  }

  @method @isolated async depositInside(amount: number): Promise<void> {
    await ctx.me(Tally).setLevel(this.dials[0].level + amount);
  }

  @method @overlapping async setCount(count: number): Promise<void> {
    await ctx.sleep(1);
    this.count = count;
  }

  @method @overlapping async setLevel(level: number): Promise<void> {
    await ctx.sleep(1);
    this.dials[0].level = level;
  }

  @method @isolated async asks(isOfDial: boolean): Promise<number> {
    return await ctx.me(Tally).readLate(isOfDial);
  }

  @method @overlapping async readLate(isOfDial: boolean): Promise<number> {
    await pause();
    return isOfDial ? this.dials[0].level : this.count;
  }

  @method @isolated async asksForOrder(): Promise<number> {
    const { count } = this;
    return count + (await ctx.actor(Tally, "relay").forwardsBack(ctx.id));
  }

  @method @overlapping async forwardsBack(id: string): Promise<Forward<number>> {
    await pause();
    return ctx.actor(Tally, id).lowestLevel().forward();
  }

  @view lowestLevel(): number {
    this.dials.push({ level: -1 });
    return this.dials.sort((one, other) => one.level - other.level)[0].level;
  }

  @method earn(): void {
    ctx.escrow.deposit({ cash: this.count + 1 });
  }

  @view counted(): number {
    return this.count;
  }

  @method idle(): void {}

  @method end(): void {
    ctx.destroy();
  }

  @method resets(): void {
    Object.assign(this, new Tally());
  }

  @method beginsAgain(withRow: boolean): void {
    ctx.destroy();
    if (withRow) this.rows.set("a", 1);
    else this.count = 1;
  }
}

/** Its constructors leave work behind, which has the new object itself in hand. */
@actor
export class Seedling {
  count = 0;

  @method @isolated static alone(): Seedling {
    return Seedling.together();
  }

  @method @overlapping static together(): Seedling {
    const made = new Seedling();
    void pause().then(() => (made.count = 1));
    return made;
  }

  @method @isolated async later(): Promise<void> {
    const { count } = this;
    await ctx.sleep(2_000_000);
    this.count = count + 10;
  }

  @method change(): void {
    this.count += 10;
  }
}
