// What an app sees of its escrow. The code in `runtime/escrow.ts` is bundled only if one of its types splits.

import { Failure } from "./failure.ts";
import type { u64 } from "./integers.ts";

/** By asset, how much to add to it or, if negative, to take. A `number` must be a whole one. */
export type Amounts = Readonly<Record<string, bigint | number>>;

/** How long a change or a transfer waits for funds. A transaction that waits drops its changes, and runs again when it is woken. */
export interface Waiting {
  /** It waits for what it lacks, behind older ones that do, until `Date.now()` reaches this. It is then refused as usual. */
  until?: number;
}

/**
 * Amounts that an actor owns, kept so that it can split into branches when it is hot. Each asset is a whole number
 * from 0 to 2^63 - 1. `ctx.escrow` gives it, in a type that is marked `@actor({ split: true })`.
 */
export interface Escrow {
  /**
   * Makes all of the changes, or makes none and throws a {@link Refusal}: `await ctx.escrow.apply({ stock: -1, sold: 1 })`.
   * In a transaction they commit with it. Should a workflow fail after they have committed, it stalls.
   */
  apply(changes: Amounts, waiting?: Waiting): Promise<void>;

  /**
   * The same, but has the changes taken back should this handler or one of its callers fail. Others can spend what this
   * adds. If the actor can then no longer afford the undo, the request stalls.
   */
  applyUndoable(changes: Amounts, waiting?: Waiting): Promise<void>;

  /** In a workflow, sets aside all that the changes need, so that they can be made later whatever happens meanwhile. It refuses as `apply` does. */
  hold(changes: Amounts, waiting?: Waiting): Promise<Hold>;

  /**
   * Adds to assets without ever waiting, which is how a constructor gives an actor its first. It works only at the
   * home. While the actor is split, it may fail above 3 x 2^61.
   */
  deposit(amounts: Amounts): void;

  /** How much the actor owns of one asset, with what is held included. It works only in a view that a client reads. */
  total(asset: string): u64;

  /** How much it owns of each. This reads every account of every branch, and also works only in such a view. */
  totals(): Totals;

  /** Whether the actor has branches. */
  readonly isSplit: boolean;

  /** Splits the actor, which then stays split until `merge`, however quiet it is. */
  split(): void;

  /** In a workflow, merges the branches into the home, and waits until they are gone. If the actor is still hot it splits again. */
  merge(): Promise<void>;
}

/** What some changes need, set aside. End it in the same handler: if that ends or fails first, the hold stays and the task is listed as stalled. */
export interface Hold {
  /** Makes the changes. Should the request fail after this crank, it stalls. */
  commit(): Promise<void>;
  /** Makes the changes, and has them taken back should this handler or one of its callers fail. */
  commitUndoable(): Promise<void>;
  /** Frees what was set aside, which leaves nothing to undo. */
  release(): Promise<void>;
}

/** All that an actor owns, with what is held included. */
export interface Totals {
  /** By asset. Amounts of zero are left out. */
  amounts: Record<string, u64>;
  /** How many holds are open. */
  holds: u64;
}

/**
 * Why changes cannot be made. It is exact: the actor as a whole lacks the amount or the room, counting what holds have
 * set aside. It leaves no effect that would need an undo.
 */
export class Refusal extends Failure {
  constructor(readonly reason: "short" | "overflow", readonly asset: string) {
    super(reason === "short" ? `there is too little ${asset}` : `${asset} would overflow`);
  }
}
