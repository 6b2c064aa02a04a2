// Stored members that freezing does not hold still.

import { actor, ctx, method, Table } from "crankworks";

const pause = () => ctx.sleep(10);

interface Dial {
  level: number;
  note?: string;
}

class Doubled {
  constructor(private readonly half: number) {}

  get level(): number {
    return 2 * this.half;
  }
}

@actor
export class Gauge {
  dial: Dial = { level: 0 };
  dials: Dial[] = [];
  levels: number[] = [];
  byName: Record<string, number | undefined> = {};

  @method async stores({ way, changes }: { way: string; changes: boolean }): Promise<void> {
    let level = 0;
    const get = () => level, shared = { level }, defaults: Partial<Dial> = {}, ifSet = () => level || undefined;
    if (way === "inherited") this.dial = Object.create(Object.defineProperty({}, "level", { get }));
    if (way === "hidden") this.dial = Object.defineProperty({} as Dial, "level", { get });
    if (way === "proxy") this.dial = new Proxy({} as Dial, { get: (_, name) => (name === "level" ? level : undefined) });
    if (way === "prototype") this.dials.push(Object.create(shared));
    if (way === "item") Object.defineProperty(this.levels, 0, { get, enumerable: true });
    if (way === "entry") Object.defineProperty(this.byName, "a", { get: ifSet, enumerable: true });
    if (way === "optional") Object.defineProperty(this.dial, "note", { get: () => ifSet()?.toString() });
    const gains = { get: (target: any, name: string) => (name === "note" ? ifSet()?.toString() : target[name]) };
    if (way === "proxy gains") this.dial = new Proxy({ level }, gains);
    if (way === "revocable gains") this.dial = Proxy.revocable({ level }, gains).proxy;
    if (way === "prototype gains") this.dial = Object.assign(Object.create(defaults), { level });
    await pause();
    await pause();
    if (changes) [shared.level, defaults.note] = [++level, "late"];
  }

  /** One of its getters is stored each time, and the others change but are not stored. */
  @method async storesInRounds(rounds: number): Promise<void> {
    const same = new Doubled(1);
    for (let round = 0; round < rounds; round++) {
      const dial = {
        level: round,
        get left() {
          return rounds;
        },
      };
      [this.dial, this.dials] = [dial, [same]];
      await pause();
      if (round === 0) rounds++;
    }
  }

  @method async storesMany(count: number): Promise<void> {
    this.dials = Array.from({ length: count }, (_, half) => new Doubled(half));
    await pause();
  }

  @method async followsTheClock(rounds: number): Promise<number[]> {
    this.dial = {
      get level() {
        return Date.now() + new Date().getTime();
      },
    };
    for (let round = 0; round < rounds; round++) await pause();
    return [Date.now(), new Date().getTime()];
  }
}

const dialOf = (read: () => number): Dial => ({
  get level() {
    return read();
  },
});

/** Its getters read the actor, which others may rightly change. */
@actor
export class Meter {
  count = 0;
  rows = new Table<string, number>();
  levels: number[] = [];
  dial: Dial = { level: 0 };
  first: Dial = dialOf(() => this.count);

  @method idle(): void {}

  @method change(): void {
    this.count += 10;
    this.rows.set("a", 10);
  }

  @method end(): void {
    ctx.destroy();
  }

  @method async follows(): Promise<void> {
    this.dial = dialOf(() => this.count + (this.rows.get("a") ?? 0) + Math.random());
    await pause();
  }

  @method async draws(): Promise<void> {
    this.dial = dialOf(() => {
      const first = Math.random();
      while (Math.random() === first);
      return first;
    });
    await pause();
  }

  @method async mixes(): Promise<void> {
    let extra = 0;
    this.dial = dialOf(() => this.count + (this.rows.get("a") ?? 0) + extra);
    await pause();
    extra++;
  }

  @method async revokes(): Promise<void> {
    const { proxy, revoke } = Proxy.revocable({ level: 1 }, {});
    this.dial = proxy;
    await pause();
    revoke();
  }

  @method async goesOn(): Promise<number[]> {
    this.dial = dialOf(() => this.count + (this.rows.get("a") ?? 0) + this.levels.length);
    await pause();
    this.count++;
    await pause();
    return [this.count, this.rows.get("a") ?? 0, this.dial.level];
  }
}

@actor
export class Lamp {
  count = 0;
  rows = new Table<string, number>();
  dial: Dial = { level: 0 };

  @method change(): void {
    this.count += 10;
    this.rows.set("a", 10);
  }

  @method end(): void {
    ctx.destroy();
  }

  @method async waits(): Promise<void> {
    this.dial = dialOf(() => Math.min(this.count, 0));
    await pause();
  }

  @method async addsAtOnce(): Promise<void> {
    const old = this.count;
    this.dial = dialOf(() => Math.min(this.count, 0));
    await pause();
    this.count = old + 1;
  }

  @method async addsToAField(): Promise<void> {
    const old = this.count;
    this.dial = dialOf(() => Math.min(this.count, 0));
    await pause();
    await pause();
    this.count = old + 1;
  }

  @method async addsToARow(): Promise<void> {
    const old = this.rows.get("a") ?? 0;
    this.dial = dialOf(() => Math.min(this.rows.get("a") ?? 0, 0));
    await pause();
    await pause();
    this.rows.set("a", old + 1);
  }
}
