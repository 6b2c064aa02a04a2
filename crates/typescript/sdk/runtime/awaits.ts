// In a transaction, an `await` or a `then` of what has ended goes on at once.
//
// JavaScript would first let other code run, so the arms of a `Promise.all` would take turns and could lose each other's updates.
// Every call of a transaction has ended as soon as it is made. Each `async` function therefore runs to its end before it
// returns, and the arms run in program order. `compiler/awaits.mjs` leads each `await` here. A workflow's are left as they are.

import { Call } from "../call.ts";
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

/**
 * One run of a listener. If the last that it does is another `then`, that is left to the `then` which has called it. Nothing can
 * happen in between, so the order is the same, and a loop does not grow the stack.
 */
interface Turn {
  isOver: boolean;
  promise?: Promise<unknown>;
  fulfilled?: unknown;
  rejected?: unknown;
}

/** The turn that the function which is about to begin may end. */
let offered: Turn | undefined;
const TAKES_TURN = Symbol();

export const turns = {
  /** Notes that a function begins with `take`. */
  mark(owner: any): unknown {
    return Object.defineProperty(owner, TAKES_TURN, { value: owner });
  },

  take(): Turn | undefined {
    const turn = offered;
    offered = undefined;
    return turn;
  },

  /** Comes between the arguments of a function's last call, and that call. */
  pass(turn: Turn | undefined, callee: any, args: unknown[]): unknown[] {
    if (turn !== undefined && callee?.[TAKES_TURN] === callee) offered = turn;
    return args;
  },

  /** Gives what a function's last `then` or `catch` is to be called on. */
  beforeThen(turn: Turn | undefined, target: any): unknown {
    if (turn === undefined || turn.isOver || !(target instanceof Call || Object.getPrototypeOf(target ?? 0) === Promise.prototype)) return target;
    const promise = Promise.resolve(target);
    const leave = (fulfilled: unknown, rejected: unknown) => void Object.assign(turn, { promise, fulfilled, rejected });
    // oxlint-disable-next-line unicorn/no-thenable -- It stands in for a promise.
    return { then: leave, catch: (rejected: unknown) => leave(undefined, rejected) };
  },
};

// `catch`, `finally` and the combinators all go through this.
const later: Function = Reflect.get(Promise.prototype, "then");
Reflect.set(Promise.prototype, "then", function (this: Promise<unknown>, fulfilled?: unknown, rejected?: unknown): unknown {
  return isTransaction ? thenAtOnce(this, fulfilled, rejected) : later.call(this, fulfilled, rejected);
});

function thenAtOnce(promise: Promise<unknown>, fulfilled: any, rejected: any): unknown {
  while (hasEnded(promise)) {
    const hasFailed = isFailure, listener = hasFailed ? rejected : fulfilled;
    isFailure = false;
    const value = outcome();
    if (typeof listener !== "function") return hasFailed ? Promise.reject(value) : Promise.resolve(value);
    const turn: Turn | undefined = (offered = listener[TAKES_TURN] === listener ? { isOver: false } : undefined);
    try {
      const result = listener(value);
      if (turn?.promise === undefined) return Promise.resolve(result);
      [promise, fulfilled, rejected] = [turn.promise, turn.fulfilled, turn.rejected];
    } catch (error) {
      return Promise.reject(error);
    } finally {
      offered = undefined;
      if (turn !== undefined) turn.isOver = true;
    }
  }
  return later.call(outcome(), fulfilled, rejected);
}
