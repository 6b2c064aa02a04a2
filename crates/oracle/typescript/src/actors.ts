// The oracle's two types of actor, as in `../../actors/src/actors.rs`.

import { actor, ctx, ensure, Failure, internal, method, overlapping, Table, type Timer, type u64, type u8, view } from "crankworks";
import { type Answer, Interpreter, notesOf } from "./interpreter.ts";
import { type Job, Notes } from "./notes.ts";
import { parse, type Step } from "./program.ts";

export const ASSET = "cash";
const SCAN_ROWS = 2;

/** A program also runs at a cell that does not exist, which a constructor would not allow. So such a cell has no `field`. */
@actor
export class Cell {
  field: string | null = null;
  timer: Timer | null = null;
  rows = new Table<u8, string>();

  @method open(field: string): void {
    ensure(this.field === null, "the cell exists already");
    this.field = field;
  }

  @method async run(job: Job): Promise<Answer> {
    return await new Interpreter(job, this).run();
  }

  @method plain(job: Job): Answer {
    return new Interpreter(job, this).runAtOnce();
  }

  @view look(job: Job): string {
    return new Interpreter(job, this).runAtOnce() as string;
  }

  /** Runs a message or a timer, whose notes no client is given. So it publishes them. */
  @internal async handle(job: Job): Promise<string> {
    return publish(job.path, await new Interpreter(job, this).run());
  }

  /** The same as a method that never waits. */
  @internal handle_at_once(job: Job): string {
    return publish(job.path, new Interpreter(job, this).runAtOnce());
  }

  /** A workflow, in which each step commits by itself. It gives each step's notes, or the message of its failure. */
  @method @overlapping async flow(job: Job): Promise<string[]> {
    const endings = [];
    for (const step of parse(job.program, job.path)) {
      try {
        if (step.op === "stage") {
          const call = ctx.actor(Cell, step.operand).handle(new Notes(job).job(step));
          endings.push(await (step.waitMs === undefined ? call : call.timeout(step.waitMs)));
        } else {
          const own = { ...step, path: `${step.path}.0` };
          endings.push(publish(step.path, new Interpreter(job, this).runAtOnce([own])));
        }
      } catch (error) {
        const isCut = error instanceof Failure && (error.kind === "timeout" || error.kind === "cancelled");
        endings.push(isCut ? (error.leftNoEffect ? "given-up" : "uncertain") : `<<${notesOf(error)}>>`);
      }
    }
    return endings;
  }

  /** A workflow that moves amounts, and whose failure takes all of that back. It publishes each step's notes as it hears them. */
  @method @overlapping async saga(job: Job): Promise<string> {
    const all = new Notes(job);
    const take = async (step: Step) => {
      const notes = await new Interpreter(job, this).run([{ ...step, path: `${step.path}.0` }]);
      return ctx.keepOnFailure(() => publish(step.path, notes));
    };
    for (const step of parse(job.program, job.path)) {
      if (step.op === "fail") throw new Failure(all.asFailure());
      const group = step.op === "arms" ? parse(step.body, step.path) : [step];
      for (const notes of await Promise.all(group.map(take))) all.append(notes);
    }
    return all.text;
  }

  /** Takes a step that uses its state. */
  take(step: Step, notes: Notes): void {
    const { op } = step, key = Number(step.operand), value = notes.value(step);
    if (op === "get" || op === "set" || op === "now") notes.note(step, this.field);
    if (op === "set" || op === "now") this.field = value;
    // The two ways to read the time reach the host by different paths.
    if (op === "now") notes.append(`${step.path}t=${step.path.endsWith("0") ? Date.now() : new Date().getTime()}`);
    if (op === "row" || op === "swap") notes.note(step, this.rows.get(key));
    if (op === "swap" || op === "insert") this.rows.set(key, value);
    if (op === "remove") this.rows.delete(key);
    if (op === "scan") notes.note(step, `[${this.rows.entries({ from: key }).take(SCAN_ROWS).map((row) => row.join(":")).toArray()}]`);
    if (op === "destroy") {
      this.field = null;
      ctx.destroy();
    }
    if (op === "timer") this.timer = ctx.after(key, ctx.me(Cell).handle(notes.job(step)));
    if (op === "cancel") {
      notes.note(step, this.timer === null ? undefined : ctx.cancel(this.timer));
      this.timer = null;
    }
  }
}

@actor({ split: true, movedBy: [Cell, "purse"] })
export class Purse {
  @method static open(amount: u64): Purse {
    ctx.escrow.deposit({ [ASSET]: amount });
    return new Purse();
  }

  @method static async run(job: Job): Promise<Answer> {
    return await new Interpreter(job).run();
  }

  @internal @overlapping static async work(job: Job): Promise<Answer> {
    return await new Interpreter(job).run();
  }

  @method static split(): void {
    ctx.escrow.split();
  }

  @method @overlapping static async merge(): Promise<void> {
    await ctx.escrow.merge();
  }

  /** Its amount, and how many holds are open. */
  @view books(): [u64, u64] {
    const { amounts, holds } = ctx.escrow.totals();
    return [amounts[ASSET] ?? 0n, holds];
  }
}

function publish(path: string, notes: Answer): string {
  ctx.emit("handled", [path, notes]);
  return notes as string;
}
