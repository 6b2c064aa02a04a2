// `ctx.escrow`. The kernel keeps the amounts, and this file only asks it, as `crank_abi::EscrowAsk` defines.

import { milliseconds } from "../call.ts";
import { type Amounts, type Escrow, type Hold, Refusal, type Waiting } from "../escrow.ts";
import { Failure } from "../failure.ts";
import { fail } from "./blame.ts";
import { bytes, writeUsualAmounts } from "./engine.ts";
import { Progress, Question } from "./escrow-wire.ts";
import { types } from "./registry.ts";
import * as state from "./state.ts";
import { awaitCall } from "./task.ts";
import { requireWorkflow } from "./transaction.ts";
import { Ask, ask, begin, closeLength, cut, openLength, paste, readBigVarint, readByte, readString, readVarint, seek, writeAmounts, writeByte, writeString, writeVarint } from "./wire.ts";

const enum ChangeKind {
  Apply,
  ApplyUndoable,
  Hold,
}

const enum HoldEnd {
  Commit,
  CommitUndoable,
  Release,
}

const DONE = Promise.resolve();

/** Gives a type that was just registered its escrow. */
export function addEscrow(actorType: string): void {
  const type = types.get(actorType)!;
  type.escrow = escrow;
  type.destroy = destroy;
  type.hasHeardOfDestroy = () => standing().isDestroyed;
}

const escrow: Escrow = {
  apply: (amounts, waiting) => apply(ChangeKind.Apply, amounts, waiting),

  applyUndoable: (amounts, waiting) => apply(ChangeKind.ApplyUndoable, amounts, waiting),

  async hold(amounts, waiting) {
    requireWorkflow("hold amounts");
    const stage = change(ChangeKind.Hold, amounts, waiting);
    return new OpenHold(typeof stage === "number" ? stage : await stage);
  },

  deposit(amounts) {
    const list = checked(amounts, true);
    if (list.some(([, amount]) => amount < 0n)) throw new RangeError("a deposit cannot be negative: use `apply`");
    const start = open(Question.Deposit);
    writeAmounts(list);
    void put(start);
  },

  total(asset) {
    const start = open(Question.Total);
    writeString(asset);
    ask(start);
    const amount = readBigVarint();
    seek(start);
    return amount;
  },

  totals() {
    const amounts: [string, bigint][] = [];
    for (;;) {
      const start = open(Question.Totals);
      writeVarint(amounts.length);
      ask(start);
      const holds = readBigVarint(), more = readByte() === 1;
      for (let left = readVarint(); left > 0; left--) amounts.push([readString(), readBigVarint()]);
      seek(start);
      if (!more) return { amounts: Object.fromEntries(amounts), holds };
    }
  },

  get isSplit() {
    return standing().isSplit;
  },

  split() {
    void put(open(Question.Split));
  },

  async merge() {
    requireWorkflow("wait for a merge");
    await put(open(Question.Merge));
  },
};

class OpenHold implements Hold {
  constructor(private id: number | undefined) {}

  commit(): Promise<void> {
    return this.end(HoldEnd.Commit);
  }

  commitUndoable(): Promise<void> {
    return this.end(HoldEnd.CommitUndoable);
  }

  release(): Promise<void> {
    return this.end(HoldEnd.Release);
  }

  private async end(end: HoldEnd): Promise<void> {
    if (this.id === undefined) throw new TypeError("the hold was already committed or released");
    const start = open(Question.EndHold);
    writeVarint(this.id);
    writeByte(end);
    this.id = undefined;
    const stage = put(start);
    if (typeof stage !== "number") await stage;
  }
}

/** The usual change is made at once, and so needs no promise of its own. */
function apply(kind: ChangeKind, amounts: Amounts, waiting: Waiting | undefined): Promise<void> {
  try {
    const stage = change(kind, amounts, waiting);
    return typeof stage === "number" ? DONE : stage.then(() => {});
  } catch (error) {
    return Promise.reject(error);
  }
}

function change(kind: ChangeKind, amounts: Amounts, waiting: Waiting | undefined): number | Promise<number> {
  const until = waiting?.until === undefined ? undefined : milliseconds(waiting.until);
  const start = open(until === undefined ? Question.Change : Question.ChangeUntil);
  writeByte(kind);
  if (until !== undefined) writeVarint(until);
  const list = openLength(), end = writeUsualAmounts(list, amounts);
  if (end !== 0) {
    seek(end);
    closeLength(list);
    return put(start);
  }
  seek(list - 3);
  const head = cut(start), unusual = checked(amounts);
  paste(head);
  writeAmounts(unusual);
  return put(start);
}

function open(question: Question): number {
  "inline";
  const start = begin(Ask.Escrow);
  writeByte(question);
  return start;
}

/** Puts the question that began there, and throws if it is refused. Gives the id of a hold, or a promise if it must wait. */
function put(start: number): number | Promise<number> {
  ask(start);
  const progress: Progress = readByte();
  if (progress > Progress.Wait) {
    const words = readString();
    seek(start);
    throw progress === Progress.Objection ? new Failure(words) : new Refusal(progress === Progress.Short ? "short" : "overflow", words);
  }
  const id = progress === Progress.Done ? 0 : readVarint();
  seek(start);
  return progress === Progress.Wait ? wait(id) : id;
}

/** No handler may catch a failure of this call, since it could not know what became of its changes. */
function wait(call: number): Promise<number> {
  const resume = () => {
    const start = open(Question.Resume);
    writeVarint(call);
    return put(start);
  };
  return awaitCall(call).then(resume, (failure) => fail("error", failure.message));
}

function standing() {
  const start = open(Question.Standing);
  ask(start);
  return { isDestroyed: bytes[start] === 1, isSplit: bytes[start + 1] === 1, hasHolds: bytes[start + 2] === 1 };
}

/** The kernel would refuse the same, but a handler could not catch that. */
function destroy(): void {
  const { isSplit, hasHolds } = standing();
  if (isSplit) throw new TypeError("a split actor cannot be destroyed: merge it first");
  if (hasHolds) throw new TypeError("an actor cannot be destroyed until its holds have ended");
  state.destroy();
}

/**
 * Everything is checked before the question begins, since a handler may catch the exception and go on.
 * A deposit may be any `u64`, and the kernel refuses one above 2^63 - 1 as an overflow.
 */
function checked(amounts: Amounts, isDeposit = false): [string, bigint][] {
  const list: [string, bigint][] = [];
  for (const asset of Object.keys(amounts)) {
    const given = amounts[asset], amount = Number.isSafeInteger(given) ? BigInt(given) : given;
    if (typeof amount !== "bigint" || (BigInt.asIntN(64, amount) !== amount && !(isDeposit && BigInt.asUintN(64, amount) === amount))) {
      throw new RangeError(`the amount of \`${asset}\` is ${given}, which is not a whole number that fits an \`i64\``);
    }
    list.push([asset, amount]);
  }
  return list;
}
