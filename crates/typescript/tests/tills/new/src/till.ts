// The next version of `../../old`.

import { actor, ctx, Failure, method, type Migration, migrations, overlapping, Table, type u32 } from "crankworks";

type Bill = { due: u32; paid: u32 };
type Noted = { due: u32; paid: u32; note: string };

const withNote: Migration<Bill, Noted> = {
  up: (bill) => ({ ...bill, note: "" }),
  down: ({ due, paid }) => ({ due, paid }),
  oldWrites: { merge: (stored, written) => ({ ...stored, ...written }) },
};

function paid<T extends Bill>(bill: T, change: number): T {
  return { ...bill, due: bill.due - change, paid: bill.paid + change };
}

@actor({ retired: ["fill", "rewrite", "rewriteAndFail"] })
export class Till {
  reordered = new Table<u32, { paid: u32; due: u32 }>();
  @migrations(withNote) migrated = new Table<u32, Noted>();
  queues = new Table<u32, Record<string, u32>>();

  /** Writes a row back, changed by so much. */
  @method touch([table, change]: [string, number]): void {
    if (table === "queues") return this.queues.set(0, change === 0 ? { a: 1, b: 2 } : { b: 2, a: 1 });
    if (table === "reordered") this.reordered.set(0, paid(this.reordered.get(0)!, change));
    if (table === "migrated") this.migrated.set(0, paid(this.migrated.get(0)!, change));
  }

  @method @overlapping async touchAndFail(touch: [string, number]): Promise<void> {
    await ctx.actor(Till, "t").touch(touch);
    throw new Failure("it was meant to fail");
  }
}
