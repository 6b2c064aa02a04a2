// Runs a program with the SDK, as an app's author would write each of its steps.

import { type Call, ctx, Failure, type Forward, Refusal, TransferRefusal } from "crankworks";
import { ASSET, Cell, Purse } from "./actors.ts";
import { type Job, Notes } from "./notes.ts";
import { parse, type Step, waits } from "./program.ts";

export type Answer = string | Forward<string>;

/** One run of one program, at a cell or else at a purse. */
export class Interpreter {
  private readonly notes: Notes;
  private readonly steps: Step[];

  constructor(job: Job, private readonly cell?: Cell) {
    this.notes = new Notes(job);
    this.steps = parse(job.program, job.path);
  }

  async run(steps = this.steps): Promise<Answer> {
    for (const step of steps) {
      if (step.isConditional && !this.notes.isOdd) continue;
      if (waits(step)) {
        if (!(await this.wait(step)) && !step.isCaught) throw new Failure(this.notes.asFailure());
        continue;
      }
      const answer = this.take(step);
      if (answer !== undefined) return answer;
    }
    return this.notes.text;
  }

  /** The same for a program in which no step waits. */
  runAtOnce(steps = this.steps): Answer {
    for (const step of steps) {
      const answer = step.isConditional && !this.notes.isOdd ? undefined : this.take(step);
      if (answer !== undefined) return answer;
    }
    return this.notes.text;
  }

  private get exists(): boolean {
    return this.cell === undefined ? ctx.exists : this.cell.field !== null;
  }

  /** Takes a step that waits, and says whether it has gone well. */
  private async wait(step: Step): Promise<boolean> {
    const { notes } = this, waiting = { until: step.waitMs === undefined ? undefined : Date.now() + step.waitMs };
    if (step.op === "join" || step.op === "arms") {
      const parts = parse(step.body, step.path), calls = parts.map((part) => this.call(part));
      const replies = await Promise.allSettled<string>(step.op === "join" ? calls : calls.map(async (call) => await call));
      return parts.map((part, nth) => this.noteReply(part, replies[nth]) || part.isCaught).every(Boolean);
    }
    try {
      if (step.op === "open") await ctx.actor(Cell, step.operand).open(notes.value(step));
      else if (step.op === "add") await ctx.escrow.applyUndoable({ [ASSET]: BigInt(step.operand) }, waiting);
      else if (step.op === "hold") await (await ctx.escrow.hold({ [ASSET]: BigInt(step.operand) }, waiting)).commitUndoable();
      else if (step.op === "transfer") await ctx.transfer(step.legs.map((leg) => ({ type: Purse, asset: ASSET, ...leg })), waiting);
      else notes.append(await this.call(step));
    } catch (reason) {
      if (reason instanceof Refusal) notes.note(step, reason.reason);
      else if (reason instanceof TransferRefusal) notes.note(step, reason.reason === "late" ? "late" : `${reason.reason}:${reason.id}`);
      // In Rust, no handler can catch that.
      else if ((step.op === "add" || step.op === "hold") && notesOf(reason) === TOO_LATE) throw reason;
      else this.noteReply(step, { status: "rejected", reason });
      return false;
    }
    if (step.op === "add" || step.op === "hold" || step.op === "transfer") notes.note(step, "done");
    return true;
  }

  /** Takes a step that does not wait. Gives the answer if it ends the program. */
  private take(step: Step): Answer | undefined {
    const { notes } = this;
    if (step.op === "fail") throw new Failure(notes.asFailure());
    if (step.op === "panic") throw new RangeError(notes.asFailure());
    if (step.op === "rollback") return ctx.rollBack(notes.text);
    if (step.op === "forward") return ctx.actor(Cell, step.operand).run({ ...notes.job(step), notes: notes.text }).forward();
    if (step.op === "exists") notes.note(step, this.exists);
    else if (step.op === "emit") ctx.emit("emitted", notes.value(step));
    else if (step.op === "carry") notes.carry();
    else if (step.op === "send") this.send(step);
    else if (this.exists) this.cell!.take(step, notes);
    else throw new Failure(notes.asFailure());
    return undefined;
  }

  private send(step: Step): void {
    const cell = ctx.actor(Cell, step.operand), job = this.notes.job(step);
    (parse(step.body, step.path).some(waits) ? cell.handle(job) : cell.handle_at_once(job)).send();
  }

  private call(step: Step): Call<string> {
    const { op, operand: id } = step, job = this.notes.job(step);
    if (op === "near") return ctx.nearest(Purse, id).run(job);
    if (op === "work") return ctx.nearest(Purse, id).work(job);
    if (id.startsWith("p")) return ctx.actor(Purse, id).run(job);
    const cell = ctx.actor(Cell, id);
    return op === "call" ? cell.run(job) : op === "plain" ? cell.plain(job) : cell.look(job);
  }

  /** Says whether the callee has returned. */
  private noteReply(step: Step, reply: PromiseSettledResult<string>): boolean {
    this.notes.append(reply.status === "fulfilled" ? reply.value : notesOf(reply.reason));
    if (reply.status === "rejected") this.notes.note(step, "failed");
    return reply.status === "fulfilled";
  }
}

const TOO_LATE = "too=late";

/** The notes of a callee that has failed. A kind of failure that no program causes is noted, so the judge will see it. */
export function notesOf(error: unknown): string {
  if (!(error instanceof Failure)) return `unexpected=${error}`;
  if (error.kind !== "error" && error.kind !== "panic") return `unexpected=${error.kind}(${error.message})`;
  if (error.message.includes("cannot tell whether the funds were there")) return TOO_LATE;
  return /<<(.*?)>>/.exec(error.message)?.[1] ?? "";
}
