// The replies that a handler waits for.
//
// Nothing here is saved on purpose. When a handler waits, the host keeps the guest's memory, with the
// engine's heap and every suspended function in it, and puts it back before the next reply is delivered.

import { Failure, FAILURE_KINDS } from "../failure.ts";
import { arms } from "./arms.ts";
import { Misfit } from "./cbor.ts";
import { type Codec, readValue } from "./codec.ts";
import { rememberTouched } from "./state.ts";
import { ask, readByte, readString, readVarint, seek } from "./wire.ts";

interface Waiter {
  resolve(value: any): void;
  reject(failure: Failure): void;
  /** A sleep has none. */
  result: Codec | undefined;
  /** False for a sleep that nothing listens to but a race. */
  isNeeded: boolean;
}

/** By the id of the call or sleep. */
const waiters = new Map<number, Waiter>();
/** How many races with a sleep in them are undecided. */
let openRaces = 0;
/** The waits whose conditions have seen, in this crank, fields that the kernel may never see. */
const unstoredLooks: { call: number; isCurrent(): boolean }[] = [];
const IGNORED: Waiter = { resolve() {}, reject() {}, result: undefined, isNeeded: false };

/** Puts the ask that began there, for a call. */
export function awaitReply(start: number, result: Codec): Promise<any> {
  const call = put(start);
  return new Promise((resolve, reject) => void waiters.set(call, { resolve, reject, result, isNeeded: true }));
}

/** Awaits a call that the kernel has opened, and whose result is the kernel's own. */
export function awaitCall(call: number): Promise<void> {
  arms?.beginWait(call);
  return new Promise((resolve, reject) => void waiters.set(call, { resolve, reject, result: undefined, isNeeded: true }));
}

/** Puts the ask that began there, for a sleep. */
export function awaitSleep(start: number): Promise<void> {
  const call = put(start);
  const sleep = new Sleep<void>((resolve, reject) => void waiters.set(call, { resolve, reject, result: undefined, isNeeded: false }));
  sleep.waiter = waiters.get(call)!;
  return sleep;
}

/**
 * Awaits a condition. `look` gives the answer, or the call after which to look again. Like a sleep, one that has lost a
 * race does not hold back the handler's answer.
 */
export function awaitCondition(look: () => boolean | number): Promise<boolean> {
  let waiter!: Waiter;
  const wait = new Sleep<boolean>((resolve, reject) => {
    const check = () => {
      const isCurrent = rememberTouched(), seen = look();
      if (typeof seen === "boolean") return resolve(seen);
      waiters.set(seen, waiter);
      if (isCurrent) unstoredLooks.push({ call: seen, isCurrent });
    };
    // The fields are filled again only after the delivery has been read.
    waiter = { resolve: () => void Promise.resolve().then(check).catch(reject), reject, result: undefined, isNeeded: false };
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
    waiters.get(call)!.resolve(undefined);
    waiters.set(call, IGNORED);
  }
  return calls.length > 0;
}

function put(start: number): number {
  ask(start);
  const call = readVarint();
  seek(start);
  arms?.beginWait(call);
  return call;
}

/** Notes whether anything listens to it. As it is no plain promise, even `await` goes through its `then`. */
class Sleep<T> extends Promise<T> {
  declare waiter: Waiter;

  static get [Symbol.species]() {
    return Promise;
  }

  then<A = T, B = never>(woken?: ((value: T) => A | PromiseLike<A>) | null, failed?: ((reason: any) => B | PromiseLike<B>) | null) {
    this.waiter.isNeeded = true;
    return super.then(woken, failed);
  }
}

// A sleep that has lost a race has nothing left to do, so it must not hold back the handler's answer.
for (const name of ["race", "any"] as const) {
  const decide: Function = Promise[name];
  const quiet = (rival: unknown) => (rival instanceof Sleep ? Promise.prototype.then.call(rival) : rival);
  Promise[name] = function (this: PromiseConstructor, rivals: Iterable<unknown>) {
    const all = [...rivals];
    const decided = decide.call(this, all.map(quiet));
    if (!all.some((rival) => rival instanceof Sleep)) return decided;
    openRaces++;
    return decided.finally(() => openRaces--);
  };
}

/** Hands the reply at the cursor to whoever awaits it, who runs only once the cursor has moved on. */
export function deliver(): void {
  const call = readVarint();
  const { resolve, reject, result } = waiters.get(call)!;
  waiters.delete(call);
  arms?.endWait(call);
  if (readByte() === 1) {
    const kind = FAILURE_KINDS[readVarint()] ?? "error";
    return reject(Object.assign(new Failure(readString(), kind), { leftNoEffect: kind !== "timeout" && kind !== "stalled" }));
  }
  try {
    resolve(result && readValue(result));
  } catch (error) {
    if (!(error instanceof Misfit)) throw error;
    // Not "error", which would say that the callee refused and did nothing.
    reject(new Failure(`the reply does not fit: ${error}`, "violation"));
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
