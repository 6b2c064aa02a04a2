// Rows whose types `../../new` changes.

import { actor, ctx, Failure, method, overlapping, Table, type u32 } from "crankworks";

type Bill = { due: u32; paid: u32 };

function paid<T extends Bill>(bill: T, change: number): T {
  return { ...bill, due: bill.due - change, paid: bill.paid + change };
}

@actor
export class Till {
  reordered = new Table<u32, Bill>();
  migrated = new Table<u32, Bill>();
  queues = new Table<u32, Record<string, u32>>();

  @method fill(): void {
    const bill = { due: 2, paid: 1 };
    this.reordered.set(0, bill);
    this.migrated.set(0, bill);
    this.queues.set(0, { a: 1, b: 2 });
  }

  @method rewrite(change: number): void {
    this.migrated.set(0, paid(this.migrated.get(0)!, change));
  }

  @method @overlapping async rewriteAndFail(change: number): Promise<void> {
    await ctx.actor(Till, "t").rewrite(change);
    throw new Failure("it was meant to fail");
  }
}
