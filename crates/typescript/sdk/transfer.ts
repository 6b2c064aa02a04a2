// `ctx.transfer`. The kernel carries it out, and this file only asks it.

import { type Class, milliseconds } from "./call.ts";
import type { Waiting } from "./escrow.ts";
import { Failure } from "./failure.ts";
import { fail } from "./runtime/blame.ts";
import { Progress, Question } from "./runtime/escrow-wire.ts";
import { checkName } from "./runtime/registry.ts";
import { awaitCall } from "./runtime/task.ts";
import { Ask, ask, begin, checkWellFormed, closeLength, openLength, readByte, readString, readVarint, seek, writeBigVarint, writeByte, writeString, writeVarint } from "./runtime/wire.ts";

/** An amount that goes from one actor's escrow to another's. */
export interface Leg {
  /** The class of both actors, or with `toType` that of the first. */
  type: Class;
  toType?: Class;
  /** Their ids. */
  from: string;
  to: string;
  asset: string;
  /** A whole number from 0 up. */
  amount: bigint | number;
}

type Reason = "short" | "overflow" | "absent" | "late";

/** Why a transfer has moved nothing: one actor cannot make the sum of its legs, does not exist, or had not answered by the deadline. */
export class TransferRefusal extends Failure {
  /** `asset` is empty if the actor is absent or late. */
  constructor(readonly reason: Reason, readonly actorType: string, readonly id: string, readonly asset: string) {
    const words = { short: `has too little ${asset}`, overflow: `would have too much ${asset}`, absent: "does not exist", late: "had not answered by the deadline" };
    super(`${actorType}/${id} ${words[reason]}`);
  }
}

export async function transfer(legs: Iterable<Leg>, waiting?: Waiting): Promise<void> {
  // Everything is checked before the question begins, since a handler may catch the exception and go on.
  const until = waiting?.until === undefined ? undefined : milliseconds(waiting.until);
  const call = put(write(Array.from(legs, checked), until));
  if (call === undefined) return;
  // No handler may catch a failure of this call, since it could not know what became of its legs.
  await awaitCall(call).catch((failure) => fail("error", failure.message));
  const start = begin(Ask.Escrow);
  writeByte(Question.Resume);
  writeVarint(call);
  put(start);
}

function checked({ type, toType = type, from, to, asset, amount }: Leg): [string[], bigint | number] {
  if (typeof amount === "bigint" ? BigInt.asUintN(64, amount) !== amount : !Number.isSafeInteger(amount) || amount < 0) {
    throw new RangeError(`a leg's amount of \`${asset}\` is ${amount}, which is not a whole number that fits a \`u64\``);
  }
  checkWellFormed(`${from} ${to} ${asset}`);
  if (typeof asset !== "string") throw new TypeError(`an asset's name is a string, not a \`${typeof asset}\``);
  return [[checkName(type, from), from, checkName(toType, to), to, asset], amount];
}

function write(legs: [string[], bigint | number][], until: number | undefined): number {
  const start = begin(Ask.Escrow);
  writeByte(Question.Transfer);
  writeByte(until === undefined ? 0 : 1);
  if (until !== undefined) writeVarint(until);
  const list = openLength();
  writeVarint(legs.length);
  for (const [names, amount] of legs) {
    for (const name of names) writeString(name);
    if (typeof amount === "bigint") writeBigVarint(amount);
    else writeVarint(amount);
  }
  closeLength(list);
  return start;
}

/** Puts the question that began there, and throws if it is refused. Gives the call to await, if there is one. */
function put(start: number): number | undefined {
  ask(start);
  try {
    const progress: Progress = readByte();
    if (progress <= Progress.Wait) return progress === Progress.Wait ? readVarint() : undefined;
    const reason = (["short", "overflow", "absent", "late"] as const)[progress - Progress.PartyShort];
    throw new TransferRefusal(reason, readString(), readString(), progress < Progress.PartyAbsent ? readString() : "");
  } finally {
    seek(start);
  }
}
