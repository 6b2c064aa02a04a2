// The marks on classes and methods. `crank build` reads them in the source.

import { isolateAsMarked } from "./runtime/isolation.ts";

type Class = abstract new (...parameters: any[]) => object;
type ClassMark = (marked: Class) => void;
type MethodMark = (owner: object, name: string, method: PropertyDescriptor) => void;

/** What may be said of an actor type. Write each value as a literal. */
export interface ActorOptions {
  /** The `type` of `type/id`. By default the class's name, in snake case. */
  name?: string;
  /** Hash the actors into a pool of this many vats. By default each is a vat. */
  vats?: number;
  /** Another type of this app, as its class or its name. An id `PREFIX:NAME` then lives on the kernel of that type's actor `PREFIX`. */
  beside?: Class | string;
  /** Give each actor `ctx.escrow`, and have it split into branches when it makes over 1,000 changes a second. */
  split?: boolean;
  /** The same, with another rate. */
  splitAbove?: number;
  /** The types of this app, as classes or names, whose actors may name this escrow in `ctx.transfer`. */
  movedBy?: (Class | string)[];
  /** Methods and tables that earlier versions had. An upgrade may drop no others. */
  retired?: string[];
}

/** Serves both as `@mark` and as `@mark(options)`. */
function mark(first: unknown, name?: unknown): any {
  const isApplied = typeof first === "function" || typeof first === "object" && name !== undefined;
  return isApplied ? undefined : () => {};
}

/** Makes an exported class an actor type. Its fields are the state of each actor. */
export const actor: ClassMark & ((options: ActorOptions) => ClassMark) = mark;

/**
 * Describes an actor type of another app, in any language, so that it can be called. Make the class and
 * its methods `abstract`. The other app must grant each call.
 */
export const foreign: ClassMark & ((options: { name: string }) => ClassMark) = mark;

/** Clients and the app's actors may call this. If `static` and it returns its class, it is a constructor. */
export const method: MethodMark = mark;

/** Only the app's actors may call this; with `@internal("trip")`, only those of the types named. */
export const internal: MethodMark & ((...types: string[]) => MethodMark) = mark;

/**
 * A transaction: it and all that it calls happen wholly or not at all, and as if nothing else ran meanwhile. An `async` method with
 * no mark is one too. `@atomic({ fuel: 16 })` gives a transaction that begins with this method 16 times the usual fuel, and the most is 64.
 */
export const atomic: MethodMark & ((options: { fuel: number }) => MethodMark) = mark;

/**
 * A workflow, each of whose awaits commits. If another delivery writes the actor after this method has read it, the method fails with a
 * conflict at its next write, call, send, fetch, hold or apply. It cannot write while another of its awaits is open.
 */
export const isolated: MethodMark = (_owner, _name, method) => {
  const handler = method.value;
  // The mark also holds where an overlapping method calls this one as a plain function.
  method.value = function (this: unknown, argument: unknown) {
    isolateAsMarked();
    return handler.call(this, argument);
  };
};

/**
 * A workflow that never meets a conflict. Choose this if many must run at once on one actor, and only if it
 * relies on nothing that it read before an await and that may have changed since.
 */
export const overlapping: MethodMark = mark;

/** This only reads, so clients can run it without a batch. */
export const view: MethodMark = mark;

/** The actors of these other apps may call this too. */
export const grant: (...apps: string[]) => MethodMark = mark;
