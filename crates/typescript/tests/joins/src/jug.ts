// An isolated method's writes: inside a join, beside an open await, and around a join.

import { actor, ctx, Failure, internal, isolated, method, overlapping, Table, view } from "crankworks";

/** Each adds 100, or removes something. */
const WRITES: Record<string, (jug: Jug) => unknown> = {
  field: (it) => (it.coins += 100),
  member: (it) => (it.lid.coins += 100),
  lateItem: (it) => (it.slots[299].coins += 100),
  row: (it) => it.rows.set("", (it.rows.get("") ?? 0) + 100),
  removal: (it) => it.rows.delete(""),
  destroy: () => ctx.destroy(),
};

const tap = () => ctx.actor(Tap, "a");

const JOINS: Record<string, () => Promise<unknown>> = {
  arms: () => Promise.all([20, 10].map(async (ms) => await ctx.sleep(ms))),
  raceWithSleep: () => Promise.race([tap().drip(0), ctx.sleep(500)]),
  raceWithCall: () => Promise.race([tap().drip(500), ctx.sleep(10)]),
  failedCall: () => Promise.all([tap().drip(500), tap().drip(-1)]).catch(() => {}),
};

@actor
export class Tap {
  @internal @overlapping static async drip(ms: number): Promise<void> {
    if (ms < 0) throw new Failure("it is dry");
    await ctx.sleep(ms);
  }
}

@actor
export class Jug {
  coins = 0;
  lid = { coins: 0 };
  slots = Array.from({ length: 300 }, () => ({ coins: 0 }));
  rows = new Table<string, number>();

  /** Only the first arm writes. */
  @method @isolated async writeInAnArm([way, times]: [string, number[]]): Promise<void> {
    const arm = async (ms: number, nth: number) => {
      await ctx.sleep(ms);
      if (nth === 0) WRITES[way](this);
    };
    await Promise.all(times.map(arm));
  }

  @method @isolated async writeBeside([way, wait]: [string, string]): Promise<void> {
    const arm = (async () => void (await (wait === "sleep" ? ctx.sleep(10) : tap().drip(10))))();
    WRITES[way](this);
    await arm;
  }

  @method @isolated async writeAround([way, join]: [string, string]): Promise<void> {
    WRITES[way](this);
    await JOINS[join]();
    WRITES[way](this);
  }

  @view total(): number {
    return this.coins + this.lid.coins + this.slots[299].coins + (this.rows.get("") ?? 0);
  }
}
