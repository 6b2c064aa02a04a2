// The purse's twin in TypeScript.

import { actor, ctx, Failure, type Forward, type i32, internal, method, overlapping, Refusal, Table, TransferRefusal, type u32, type u64, view } from "crankworks";

interface Plan {
  steps: Step[];
  notes: Notes;
}

interface Step {
  kind: string;
  tag: string;
  to: string;
  asset: string;
  amount: u32;
  ms: u32 | null;
  legs: [string, string, string, u32][];
  steps: Step[];
}

type Notes = Record<string, [boolean, u64, u64]>;

const MARKS_PER_PAGE = 200;

function refused(error: unknown): false {
  if (error instanceof Refusal || error instanceof TransferRefusal) return false;
  throw error;
}

@actor({ split: true, splitAbove: 16, movedBy: ["pouch"] })
export class Pouch {
  marks = new Table<string, i32>();
  kept: u32 = 0;

  @method static open(amounts: Record<string, u64>): Pouch {
    ctx.escrow.deposit(amounts);
    return new Pouch();
  }

  @method @overlapping async follow({ steps, notes }: Plan): Promise<Notes | Forward<Notes>> {
    const last = steps.at(-1)?.kind === "forward" ? steps.pop() : undefined;
    await this.inTurn(steps, notes);
    return last ? ctx.actor(Pouch, last.to).follow({ steps: last.steps, notes }).forward() : notes;
  }

  @internal("pouch") @overlapping async credit([asset, amount]: [string, u32]): Promise<void> {
    await ctx.escrow.applyUndoable({ [asset]: amount });
  }

  @internal("pouch") unmark(tag: string): void {
    this.count(tag, -1);
  }

  @view owned(): { amounts: Record<string, u64>; holds: u64 } {
    return ctx.escrow.totals();
  }

  @view tallies(from: string): [string, i32][] {
    return this.marks.entries({ from }).take(MARKS_PER_PAGE).toArray();
  }

  private count(tag: string, change: number): void {
    this.marks.set(tag, (this.marks.get(tag) ?? 0) + change);
  }

  private async inTurn(steps: Step[], notes: Notes): Promise<void> {
    for (const step of steps) {
      const beganMs = BigInt(Date.now());
      const hasSucceeded = await this.take(step, notes);
      notes[step.tag] = [hasSucceeded, beganMs, BigInt(Date.now())];
    }
  }

  private async take({ kind, tag, to, asset, amount, ms, legs, steps }: Step, notes: Notes): Promise<boolean> {
    const waiting = ms === null ? {} : { until: Date.now() + ms };
    switch (kind) {
      case "in turn":
        await this.inTurn(steps, notes);
        return true;
      case "at once":
        for (const arm of await Promise.allSettled(steps.map((step) => this.inTurn([step], notes)))) {
          if (arm.status === "rejected") throw arm.reason;
        }
        return true;
      case "call":
      case "call nearest":
      case "try":
        try {
          const call = (kind === "call nearest" ? ctx.nearest(Pouch, to) : ctx.actor(Pouch, to)).follow({ steps, notes: {} });
          Object.assign(notes, await (ms === null ? call : call.timeout(ms)));
          return true;
        } catch (error) {
          if (kind === "try") return false;
          throw error;
        }
      case "sleep":
        await ctx.sleep(ms ?? 0);
        return true;
      case "fail":
        throw new Failure("it failed, as it was asked to");
      case "crash":
        void Promise.reject(new Error("it failed, as it was asked to"));
        return true;
      case "no return":
        ctx.pointOfNoReturn();
        return true;
      case "mark":
        ctx.undoBy(ctx.me(Pouch).unmark(tag), () => this.count(tag, 1));
        return true;
      case "keep":
        this.count(tag, 1);
        this.kept++;
        return true;
      case "await mark":
        return await ctx.waitUntil(() => this.marks.has(to), ms ?? 0);
      case "await kept":
        return await ctx.waitUntil(() => this.kept >= amount, ms ?? 0);
      case "split":
        ctx.escrow.split();
        return true;
      case "merge":
        await ctx.escrow.merge();
        return true;
      case "transfer": {
        const named = legs.map((leg) => ({ type: Pouch, from: leg[0], to: leg[1], asset: leg[2], amount: leg[3] }));
        try {
          await ctx.transfer(named, waiting);
          return true;
        } catch (error) {
          if (error instanceof TransferRefusal && error.reason === "late") notes[`${tag} late`] = [true, 0n, 0n];
          return refused(error);
        }
      }
      case "pay":
        if ((await ctx.escrow.applyUndoable({ [asset]: -amount }, waiting).catch(refused)) === false) return false;
        await this.inTurn(steps, notes);
        await ctx.nearest(Pouch, to).credit([asset, amount]);
        return true;
      case "hold": {
        const hold = await ctx.escrow.hold({ [asset]: -amount }, waiting).catch(refused);
        if (hold === false) return false;
        try {
          await this.inTurn(steps, notes);
        } catch (error) {
          await hold.release();
          await ctx.sleep(0);
          throw error;
        }
        await ctx.nearest(Pouch, to).credit([asset, amount]);
        await hold.commitUndoable();
        return true;
      }
      default:
        throw new Failure(`there is no step \`${kind}\``);
    }
  }
}
