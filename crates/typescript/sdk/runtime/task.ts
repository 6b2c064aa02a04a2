// The replies that a handler waits for.
//
// Nothing here is saved on purpose. When a handler waits, the host keeps the guest's memory, with the
// engine's heap and every suspended function in it, and puts it back before the next reply is delivered.

import { Failure, FAILURE_KINDS } from "../failure.ts";
import { fail } from "./blame.ts";
import { Misfit } from "./cbor.ts";
import { type Codec, readValue } from "./codec.ts";
import { beginAwait, endAwait } from "./isolation.ts";
import { rememberTouched } from "./state.ts";
import { isTransaction } from "./transaction.ts";
import { ask, at, readByte, readString, readVarint, seek } from "./wire.ts";

export interface Waiter {
  resolve(value: any): void;
  reject(failure: Failure): void;
  /** A sleep has none. */
  result: Codec | undefined;
  /** False for a sleep that nothing listens to but a race. */
  isNeeded: boolean;
  /** Whether any code but a join listens to it. */
  isAwaited: boolean;
  /** Whether its reply is still to come. */
  isOpen: boolean;
}

/** By the id of the call or sleep. */
const waiters = new Map<number, Waiter>();
/** Whether there has ever been one. */
export let hasWaited = false;
/** How many races with a sleep in them are undecided. */
let openRaces = 0;
/** The waits whose conditions have seen, in this crank, fields that the kernel may never see. */
const unstoredLooks: { call: number; isCurrent(): boolean }[] = [];

/** A waiter, whose listeners are still to be set. */
export function newWaiter(result: Codec | undefined, isNeeded: boolean): Waiter {
  return { resolve: ignore, reject: ignore, result, isNeeded, isAwaited: false, isOpen: false };
}

function ignore(): void {}

/** Notes that some code goes on after a waiter's reply. */
export function listen(waiter: Waiter): void {
  if (waiter.isAwaited) return;
  waiter.isAwaited = waiter.isNeeded = true;
  if (waiter.isOpen) beginAwait();
}

function open(call: number, waiter: Waiter): void {
  waiters.set(call, waiter);
  hasWaited = true;
  waiter.isOpen = true;
  if (waiter.isAwaited) beginAwait();
}

function close(call: number): Waiter {
  const waiter = waiters.get(call)!;
  waiters.delete(call);
  waiter.isOpen = false;
  if (waiter.isAwaited) endAwait();
  return waiter;
}

function promiseFor(call: number, waiter: Waiter, Kind: PromiseConstructor | typeof Sleep = Promise): any {
  open(call, waiter);
  return new Kind((resolve: Waiter["resolve"], reject: Waiter["reject"]) => void ((waiter.resolve = resolve), (waiter.reject = reject)));
}

/** Puts the ask that began there, for a call. */
export function awaitReply(start: number, waiter: Waiter): Promise<any> {
  return promiseFor(put(start), waiter);
}

/** Awaits a call that the kernel has opened, and whose result is the kernel's own. */
export function awaitCall(call: number): Promise<void> {
  const waiter = newWaiter(undefined, true);
  listen(waiter);
  return promiseFor(call, waiter);
}

/** Puts the ask that began there, for a sleep. */
export function awaitSleep(start: number): Promise<void> {
  const waiter = newWaiter(undefined, false), sleep: Sleep<void> = promiseFor(put(start), waiter, Sleep);
  sleep.waiter = waiter;
  return sleep;
}

/**
 * Awaits a condition. `look` gives the answer, or the call after which to look again. Like a sleep, one that has lost a
 * race does not hold back the handler's answer.
 */
export function awaitCondition(look: () => boolean | number): Promise<boolean> {
  const waiter = newWaiter(undefined, false);
  const wait = new Sleep<boolean>((resolve, reject) => {
    const check = () => {
      const isCurrent = rememberTouched(), seen = look();
      if (typeof seen === "boolean") return resolve(seen);
      open(seen, waiter);
      if (isCurrent) unstoredLooks.push({ call: seen, isCurrent });
    };
    // The fields are filled again only after the delivery has been read.
    waiter.resolve = () => void Promise.resolve().then(check).catch(reject);
    waiter.reject = reject;
    check();
  });
  wait.waiter = waiter;
  return wait;
}

/** Wakes those waits if the fields have changed since. If they were changed back, the kernel sees no write. Says whether it woke any. */
export function lookAgain(): boolean {
  if (unstoredLooks.length === 0) return false;
  const calls = unstoredLooks.splice(0).filter((it) => !it.isCurrent());
  for (const { call } of calls) {
    close(call).resolve(undefined);
    open(call, newWaiter(undefined, false));
  }
  return calls.length > 0;
}

function put(start: number): number {
  ask(start);
  const call = readVarint();
  seek(start);
  return call;
}

/** Notes whether anything listens to it. As it is no plain promise, even `await` goes through its `then`. */
export class Sleep<T> extends Promise<T> {
  declare waiter: Waiter;

  /** The engine keeps a shape only while some object has it. Without these two, the image of each waiting task would have copies. */
  static readonly example = Object.assign(new this(ignore), { waiter: newWaiter(undefined, false) });

  static get [Symbol.species]() {
    return Promise;
  }

  // An `await` looks `then` up at once, but calls it only after the code that is running.
  static {
    function get(this: Sleep<unknown>) {
      listen(this.waiter);
      return Reflect.get(Promise.prototype, "then");
    }
    Object.defineProperty(this.prototype, "then", { get });
  }

  /** A plain promise for a join to listen to. */
  joined(isNeeded: boolean): Promise<T> {
    this.waiter.isNeeded ||= isNeeded;
    return super.then();
  }
}

/** Holds back the handler's answer until a race is decided, since the sleeps in it do not. */
export function holdAnswer(race: Promise<unknown>): Promise<unknown> {
  openRaces++;
  return race.finally(() => openRaces--);
}

/** Hands the reply at the cursor to whoever awaits it, who runs only once the cursor has moved on. */
export function deliver(): void {
  const { resolve, reject, result } = close(readVarint()), reply = readReply(result);
  if (reply instanceof Failure) reject(reply);
  else resolve(reply);
}

/** Reads a callee's result, or its {@link Failure}. With no codec, the result is not read. */
export function readReply(result: Codec | undefined): unknown {
  if (readByte() === 1) {
    const kind = FAILURE_KINDS[readVarint()] ?? "error";
    return Object.assign(new Failure(readString(), kind), { leftNoEffect: kind !== "timeout" && kind !== "stalled" });
  }
  const start = at;
  try {
    return result && readValue(result);
  } catch (error) {
    if (!(error instanceof Misfit)) throw error;
    // The callee has succeeded, and only this handler's failure can drop its changes.
    if (isTransaction) fail("violation", `the reply does not fit: ${error}`);
    seek(start);
    seek(readVarint() + at);
    // Not "error", which would say that the callee refused and did nothing.
    return new Failure(`the reply does not fit: ${error}`, "violation");
  }
}

export function isWaiting(): boolean {
  return waiters.size > 0;
}

/** Whether a reply is still to come that some of the app's code waits for. */
export function hasWorkLeft(): boolean {
  if (waiters.size === 0) return false;
  return openRaces > 0 || waiters.values().some((waiter) => waiter.isNeeded);
}
