// In a transaction, an `await` or a `then` of what has ended goes on at once.
//
// JavaScript would first let other code run, so the arms of a `Promise.all` would take turns and could lose each other's updates.
// Every call of a transaction has ended as soon as it is made. Each `async` function therefore runs to its end before it
// returns, and the arms run in program order. `compiler/awaits.mjs` leads each `await` here. A workflow's are left as they are.

import { Call } from "../call.ts";
import { fail } from "./blame.ts";
import { promiseResult, PromiseState, promiseState, runJob } from "./engine.ts";
import { isTransaction } from "./transaction.ts";

/** Promises that were rejected with nobody to see it, and why. */
export const unhandled = new Map<object, unknown>();

/** What `hasEnded` leaves for `outcome`. */
let held: unknown;
let isFailure = false;

export function onRejection(promise: object, reason: unknown, isHandled: boolean): void {
  if (isHandled) unhandled.delete(promise);
  else unhandled.set(promise, reason);
}

/** Whether an `await` of this can go on at once. In either case {@link outcome} must follow. */
export function hasEnded(awaited: any): boolean {
  if (!isTransaction) return (held = awaited), false;
  if (nextTurn !== undefined) catchUp(awaited);
  if (awaited instanceof Call) {
    isFailure = Call.make(awaited);
    held = Call.outcomeOf(awaited);
    return true;
  }
  let state = promiseState(awaited);
  if (state === PromiseState.NoPromise) {
    if (Object(awaited) !== awaited || !("then" in awaited)) return (held = awaited), true;
    state = promiseState((awaited = Promise.resolve(awaited)));
  }
  // A promise that was resolved with another follows it only in a job. One that stays pending waits for the handler's later code.
  while (state === PromiseState.Pending && runJob()) state = promiseState(awaited);
  if (state === PromiseState.Pending) return (held = awaited), false;
  held = promiseResult(awaited);
  if ((isFailure = state === PromiseState.Rejected)) unhandled.delete(awaited);
  return true;
}

/** Gives the result, or throws the failure, of what has ended. Otherwise it gives back what is to be awaited. */
export function outcome(): unknown {
  const taken = held;
  held = undefined;
  if (!isFailure) return taken;
  isFailure = false;
  throw taken;
}

// `catch`, `finally` and the combinators all go through this.
const later: Function = Reflect.get(Promise.prototype, "then");
Reflect.set(Promise.prototype, "then", function (this: Promise<unknown>, fulfilled?: any, rejected?: any): any {
  if (!isTransaction) return later.call(this, fulfilled, rejected);
  if (isUnwinding() && promiseState(this) === PromiseState.Pending) return later.call(this, heardLater(fulfilled), heardLater(rejected));
  if (!hasEnded(this)) return later.call(outcome(), fulfilled, rejected);
  const hasFailed = isFailure, listener = hasFailed ? rejected : fulfilled;
  isFailure = false;
  const value = outcome();
  if (typeof listener !== "function") return hasFailed ? Promise.reject(value) : Promise.resolve(value);
  if (isDeepLoop(listener)) return putOff(() => hear(listener, value));
  const heard = hear(listener, value);
  if (nextTurn !== undefined && listeners.length === 0) finishLoop(heard);
  return heard;
});

function hear(listener: Function, value: unknown): Promise<unknown> {
  listeners.push(listener);
  try {
    return Promise.resolve(listener(value));
  } catch (error) {
    return Promise.reject(error);
  } finally {
    listeners.pop();
  }
}

// A loop through `then` would nest until the stack ends. So every so often its next turn is put off until the earlier ones have
// returned. Nobody can tell, as long as they only return its promise. If one goes on to other work, the handler fails.

/** How many listeners may run inside each other before a loop among them is unwound. */
const LISTENERS_MAX = 24;

/** Those that are running, outermost first. */
const listeners: Function[] = [];
let nextTurn: (() => void) | undefined;
let isFinishing = false;

/** Whether a `then` only links the promises of a loop's turns. To run jobs there would nest once for each link. */
function isUnwinding(): boolean {
  return nextTurn !== undefined || (isFinishing && listeners.length === 0);
}

function heardLater(listener: unknown): unknown {
  return typeof listener === "function" ? (value: unknown) => hear(listener, value) : listener;
}

function isDeepLoop(listener: Function): boolean {
  if (listeners.length < LISTENERS_MAX) return false;
  const code = String(listener);
  return listeners.some((it) => String(it) === code);
}

function putOff(turn: () => Promise<unknown>): Promise<unknown> {
  return new Promise((resolve) => (nextTurn = () => resolve(turn())));
}

function takeTurns(): void {
  for (let turn; (turn = nextTurn) !== undefined; turn()) nextTurn = undefined;
}

function finishLoop(loop: Promise<unknown>): void {
  const wasFinishing = isFinishing;
  isFinishing = true;
  do takeTurns();
  while (promiseState(loop) === PromiseState.Pending && runJob());
  isFinishing = wasFinishing;
}

/** Code that a turn was put off for is about to await this. */
function catchUp(awaited: unknown): void {
  if (promiseState(awaited) === PromiseState.Pending) return takeTurns();
  fail("violation", `in a transaction, a \`then\` that recurs over ${LISTENERS_MAX} times must be the last thing that its listener does: write the loop with \`await\``);
}
