// One crank: from the host's entry to a handler, and from its result to the host.

import { Call, Ending, Undone } from "../call.ts";
import * as awaits from "./awaits.ts";
import { fail, failWith } from "./blame.ts";
import { Marker, Major, Misfit } from "./cbor.ts";
import { readValue, writeValue } from "./codec.ts";
import { beginMigration } from "./defaults.ts";
import { bytes, drain, readEntry } from "./engine.ts";
import { hearIfOvertaken, isMarked, isolate, watch } from "./isolation.ts";
import { type Method, types } from "./registry.ts";
import { checkAnswer, isRolledBack } from "./roll-back.ts";
import { scene } from "./scene.ts";
import * as state from "./state.ts";
import { forgetReads, readStored, writeStored } from "./stored.ts";
import { deliver, hasWaited, hasWorkLeft, isWaiting, lookAgain } from "./task.ts";
import { beginMethod, isTransaction } from "./transaction.ts";
import { Ask, begin, cut, ENTRY, here, outsideDelivery, paste, readByte, readString, readVarint, seek, tell, TIME_READ, wipe, writeBytes } from "./wire.ts";

const enum Entry {
  Deliver = 1,
  Migrate = 2,
}

const enum Direction {
  Up,
  Down,
  Merge,
  Removal,
}

const enum Status {
  Done = 0,
  Waiting = 1,
}

let method: Method;
let hasEnded = false;
let result: unknown;

/** A result that waits for the handler's other work. It is encoded at once, so that this work cannot change it. */
class Held extends Ending {
  private readonly encoded: ArrayBuffer;

  constructor(value: unknown) {
    super();
    const start = here();
    writeValue(method.result, value, "result");
    this.encoded = cut(start);
  }

  tell(): void {
    const start = begin(Ask.Return);
    paste(this.encoded);
    tell(start);
  }
}

export function onCrank(entryLength: number): Status {
  try {
    const end = ENTRY + entryLength;
    if (bytes[ENTRY] !== Entry.Deliver) {
      seek(ENTRY + 1);
      return bytes[ENTRY] === Entry.Migrate ? migrate(end) : fail("violation", "this app was built by an older `crank`: build it again");
    }
    const entry = readEntry(), name = entry[7];
    scene.type = types.get(entry[0]) ?? typeNamed(entry[0]);
    scene.id = entry[1];
    hearIfOvertaken(end);
    state.notice(entry[2], entry[3], entry[4]);
    if (name !== undefined) {
      scene.callerType = entry[5];
      scene.callerName = entry[6]!;
      seek(entry[8]!);
      start(name, end);
    } else {
      seek(entry[4] + 1);
      deliver();
      seek(end);
      state.reload();
    }
    do drain();
    while (hasWaited && lookAgain());
    return finish();
  } catch (thrown) {
    failWith(thrown);
  }
}

function typeNamed(name: string) {
  return types.get(name) ?? fail("unknown_type", `this app has no type \`${name}\``);
}

function start(name: string, end: number): void {
  method = scene.type.methods.get(name) ?? fail("unknown_method", `${scene.type.name} has no method \`${name}\``);
  const argument = readArgument();
  seek(end);

  const { use, kind, handler } = method;
  beginMethod(kind);
  if (kind !== "overlapping") isolate();
  if (use === "creates") {
    state.create(construct.bind(undefined, argument));
  } else {
    result = handler.call(use === "none" ? scene.type.class : state.load(method), argument);
  }
  if (!(result instanceof Promise || result instanceof Call)) hasEnded = true;
  else if (!isTransaction) result.then(settle, failWith);
  else if (awaits.hasEnded(result)) settle(awaits.outcome());
  else Promise.resolve(awaits.outcome()).then(settle, failWith);
}

function construct(argument: unknown): object {
  return method.handler.call(scene.type.class, argument);
}

function settle(value: unknown): void {
  hasEnded = true;
  result = value;
}

function readArgument(): unknown {
  if (!method.takesArgument) {
    const first = readVarint() === 1 ? readByte() : undefined;
    if (first !== Marker.Null && first !== Major.Map) fail("bad_argument", "this method takes no argument");
    return undefined;
  }
  try {
    return readValue(method.argument);
  } catch (error) {
    if (error instanceof Misfit) fail("bad_argument", `the argument does not fit: ${error}`);
    throw error;
  }
}

function finish(): Status {
  // Work that failed unseen would leave the rest of this crank half done.
  if (awaits.unhandled.size > 0) failWith(awaits.unhandled.values().next().value);
  // Whatever the handler began runs to its end, as it would anywhere else, and only then is the caller answered.
  const waits = !hasEnded || (hasWaited && hasWorkLeft());
  if (method.use !== "reads" && !isRolledBack) state.save(waits);
  if (waits) {
    if (!isWaiting()) fail("panic", "the handler would wait for ever: only calls and sleeps can be awaited");
    // The build does not see a wait behind `any`, or inside a package.
    if (method.kind !== "overlapping" && !isMarked) fail("violation", "this method waits, so it must be `@atomic`, `@isolated` or `@overlapping`");
    if (result instanceof Undone) fail("panic", "`ctx.undone` was returned while other work was under way: await that first");
    if (hasEnded && !(result instanceof Ending)) result = new Held(result);
    state.release();
    forgetReads();
    watch();
    wipe();
    return Status.Waiting;
  }
  if (result instanceof Ending) {
    if (isRolledBack) fail("violation", "a method that rolls back must answer with a value");
    result.tell();
  } else {
    if (isRolledBack) checkAnswer(`${method.actorType}.${method.name}`, result);
    const start = begin(isRolledBack ? Ask.RollBack : Ask.Return);
    writeValue(method.result, result, "result");
    tell(start);
  }
  return Status.Done;
}

/** See `crank_abi::Conversion`. The value comes before the direction that says what its type is. */
function migrate(end: number): Status {
  const { migration, before, after } = typeNamed(readString()).migrations[readVarint()];
  const valueAt = here();
  seek(readVarint() + here());
  const direction: Direction = readByte(), isDown = direction === Direction.Down;
  const stored = direction === Direction.Merge ? readStored(after, "value") : undefined;
  seek(valueAt);
  const value = direction === Direction.Removal ? undefined : readStored(isDown ? after : before, "value");
  seek(end);
  let result: unknown;
  bytes[TIME_READ] = 0;
  beginMigration();
  if (direction === Direction.Removal) result = migration.oldWrites.allowRemoval;
  else if (direction === Direction.Merge) result = migration.oldWrites.merge?.(stored, value);
  else result = isDown ? migration.down(value) : migration.up(value);
  if (bytes[TIME_READ] === 1) throw outsideDelivery("`new Date()`, which is the batch's time,");
  const start = begin(Ask.Return);
  if (direction === Direction.Removal) writeBytes([result === true ? 1 : 0]);
  else if (direction === Direction.Merge && result === undefined) writeBytes([]);
  else writeStored(isDown ? before : after, result, "migrated value");
  tell(start);
  return Status.Done;
}
