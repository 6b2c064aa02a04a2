// The TypeScript twin of the kernel's test ledger, with the statements that `undo_plans` generates.

import { actor, ctx, Failure, type Forward, type i32, internal, method, overlapping, Table, type u32, view } from "crankworks";

interface Target {
  id: string;
  is_nearest: boolean;
}

type Op = "Refuse" | "Destroy" | "NoReturn" | {
  Field?: [i32, boolean];
  Row?: [i32, boolean];
  Apply?: [i32, boolean];
  Idle?: i32;
  Transfer?: [string, string, u32, u32];
  Call?: [Target, u32, Op[]];
  Forward?: [Target, i32, Target, Op[]];
  Join?: Op[][];
  Sleep?: u32;
};

function call({ id, is_nearest }: Target, ops: Op[]) {
  return is_nearest ? ctx.nearest(Ledger, id).run(ops) : ctx.actor(Ledger, id).run(ops);
}

@actor({ split: true, movedBy: ["ledger"] })
export class Ledger {
  field: i32 = 0;
  rows = new Table<u32, i32>();

  @method fund(cash: u32): void {
    ctx.escrow.deposit({ cash });
  }

  @method split(): void {
    ctx.escrow.split();
  }

  @method @overlapping async merge(): Promise<void> {
    await ctx.escrow.merge();
  }

  @method @overlapping async run(ops: Op[]): Promise<void> {
    for (const op of ops) await this.take(op);
  }

  @internal relay([amount, to, ops]: [i32, Target, Op[]]): Forward<void> {
    ctx.undoBy(ctx.me(Ledger).addToRow(-amount), () => this.addToRow(amount));
    return call(to, ops).forward();
  }

  @internal addToField(amount: i32): void {
    this.field += amount;
  }

  @internal addToRow(amount: i32): void {
    this.rows.set(0, (this.rows.take(0) ?? 0) + amount);
  }

  @view books(): [[i32, i32, i32], u32] {
    const totals = ctx.escrow.totals();
    return [[this.field, this.rows.get(0) ?? 0, Number(totals.amounts.cash ?? 0)], Number(totals.holds)];
  }

  private async take(op: Op): Promise<void> {
    const me = ctx.me(Ledger);
    if (op === "Refuse") throw new Failure("refused");
    if (op === "Destroy") return ctx.destroy();
    if (op === "NoReturn") return ctx.pointOfNoReturn();
    if (op.Field) ctx.undoBy(me.addToField(-op.Field[0]), () => this.addToField(op.Field![0]));
    if (op.Row) ctx.undoBy(me.addToRow(-op.Row[0]), () => this.addToRow(op.Row![0]));
    if (op.Idle) ctx.undoBy(me.addToField(-op.Idle), () => this.rows.delete(1));
    if (op.Apply) await ctx.escrow[op.Apply[1] ? "applyUndoable" : "apply"]({ cash: op.Apply[0] });
    if (op.Call) await call(op.Call[0], op.Call[2]);
    if (op.Join) await Promise.all(op.Join.map((ops) => this.run(ops)));
    if (op.Sleep) await ctx.sleep(op.Sleep);
    if (op.Forward) {
      const [by, ...relayed] = op.Forward;
      await ctx.actor(Ledger, by.id).relay(relayed);
    }
    if (op.Transfer) {
      const [from, to, amount, waitMs] = op.Transfer;
      await ctx.transfer([{ type: Ledger, from, to, asset: "cash", amount }], { until: Date.now() + waitMs });
    }
  }
}
