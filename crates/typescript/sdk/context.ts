// A handler's view of the world.

import { Call, type Class, milliseconds, type Ref, Undone } from "./call.ts";
import type { Escrow } from "./escrow.ts";
import { fetch, type FetchOptions, type FetchResponse } from "./fetch.ts";
import type { u64 } from "./integers.ts";
import { fail } from "./runtime/blame.ts";
import { branchId, homeId } from "./runtime/branch.ts";
import { EVENT, writeValue } from "./runtime/codec.ts";
import { bytes } from "./runtime/engine.ts";
import { noteRead, peek } from "./runtime/isolation.ts";
import { checkName, refer } from "./runtime/registry.ts";
import { rollBack } from "./runtime/roll-back.ts";
import { current } from "./runtime/scene.ts";
import * as state from "./runtime/state.ts";
import { awaitCondition, awaitSleep } from "./runtime/task.ts";
import { isTransaction, requireWorkflow } from "./runtime/transaction.ts";
import { Ask, ask, begin, readBigVarint, readByte, readVarint, seek, tell, writeBigVarint, writeNames, writeString, writeVarint } from "./runtime/wire.ts";
import { transfer } from "./transfer.ts";
import { keepOnFailure, undoBy } from "./undo.ts";

/** Who sent a message. The kernel stamps it, so it cannot be forged. */
export type Caller =
  /** A client, by whose token it showed. The principal is empty where the cluster has no tokens. */
  | { kind: "client"; principal: string }
  /** Another actor, or this one through a timer. */
  | { kind: "actor"; type: string; id: string };

/** A timer that was set. Keep it in the actor's state to cancel it later. */
export type Timer = u64;

/**
 * Where the nearest part of an actor is. It lives on this kernel, or would but has nothing stored. Or it lives on another,
 * and has no branch on this one. Or it has a branch here.
 */
export type Location = "here" | "absent" | "elsewhere" | "branch";

/** In the order of `crank_abi::Location`. */
const LOCATIONS: Location[] = ["here", "absent", "elsewhere", "branch"];
const BRANCH = 3;

/**
 * Everything that a handler can reach besides its own state.
 *
 * Each effect is provisional: it happens only if the crank ends well. In a view, any effect fails the view.
 * The time, chance and logging are where they always are: `Date.now()`, `Math.random()` and `console`.
 */
export const ctx = {
  /** This actor's id. A branch has its actor's. */
  get id(): string {
    const { type, id } = current();
    return type.escrow === undefined ? id : homeId(id);
  },

  /** Who sent the message that started this handler. */
  get caller(): Caller {
    const { callerType, callerName } = current();
    return callerType === undefined
      ? { kind: "client", principal: callerName }
      : { kind: "actor", type: callerType, id: homeId(callerName) };
  },

  /**
   * Ends the crank because its caller may not do this; nothing can catch that. Before a handler's first
   * await, a client is refused with 403, and its key is not spent.
   */
  forbid(message: string): never {
    current();
    fail("forbidden", message);
  },

  /** Whether the actor has state: it was constructed, or its type needs no constructor. */
  get exists(): boolean {
    if (!isTransaction) noteRead();
    return state.isStored() || !current().type.isConstructed || (state.isBranch() && !current().type.hasHeardOfDestroy!());
  },

  /** Removes the actor's state, tables and timers. Its name can be used again. An actor with an escrow must be whole, and have no open hold. */
  destroy(): void {
    (current().type.destroy ?? state.destroy)();
  },

  /** The amounts that this actor owns, which its branches share while it is split. */
  get escrow(): Escrow {
    const { escrow, name } = current().type;
    if (escrow === undefined) throw new TypeError(`a ${name} has no escrow: mark its class \`@actor({ split: true })\``);
    return escrow;
  },

  /**
   * Moves amounts among any escrows whose types are `movedBy` this one, or moves none and throws a `TransferRefusal`:
   * `await ctx.transfer([{ type: Firm, from: "ada", to: "bob", asset: "cash", amount: 100 }])`. Each escrow needs only the sum
   * of its legs. In a transaction they commit with it. Should a workflow fail after they have committed, the opposite transfer is made,
   * or the request stalls if that is refused.
   */
  transfer,

  /** The actor of that type with this id, to be called. */
  actor<C extends Class>(type: C, id: string): Ref<C> {
    checkName(type, id);
    return refer(type, id);
  },

  /**
   * The same, but if that actor is split, its branch on this kernel. A branch has no state but its escrow, so call
   * only methods that use no field and no table.
   */
  nearest<C extends Class>(type: C, id: string): Ref<C> {
    const branch = locate(type, id) - BRANCH;
    return refer(type, branch < 0 ? id : branchId(id, branch));
  },

  /** Where {@link nearest} leads. A call to a part on this kernel needs no further commit. */
  locate(type: Class, id: string): Location {
    return LOCATIONS[Math.min(locate(type, id), BRANCH)];
  },

  /** This actor, to be called like any other. Name its class. */
  me<C extends Class>(type: C): Ref<C> {
    if (type !== current().type.class) throw new TypeError(`this is a ${current().type.name}: name its own class`);
    return refer(type, current().id);
  },

  /**
   * Has this transaction answer as usual, but leave nothing: `return ctx.rollBack({ status: "rejected" })`. When the method returns,
   * all that it and its callees have done is dropped, as after an exception. Its caller goes on. A workflow cannot roll back.
   * If a helper calls this, the method must answer with that value at once, or it fails.
   */
  rollBack<T = void>(value?: T): T {
    current();
    // `compiler/roll-backs.mjs` adds the second argument.
    rollBack(value, arguments[1]);
    return value as T;
  },

  /**
   * Changes this actor's fields and rows in a callback, and names its method that takes them back:
   * `ctx.undoBy(ctx.me(Wallet).refund(amount), () => (this.cash -= amount))`. That method is called if a workflow fails
   * after the change has committed: this handler, or one of its callers. The callback runs at once, and its result is returned.
   * The undo is registered exactly if the fields, or the rows written outside {@link keepOnFailure}, differ afterwards.
   */
  undoBy,

  /**
   * Makes changes that may stay if the request fails, which is then `failed` and not `stalled`:
   * `ctx.keepOnFailure(() => ctx.emit("tried", order))`. Inside {@link undoBy}, a change to a field is that step's all the same.
   */
  keepOnFailure,

  /** Drops this handler's undos, also those to come. Should it or a caller fail in a later crank, the request stalls. */
  pointOfNoReturn(): void {
    requireWorkflow("have a point of no return");
    tell(begin(Ask.NoReturn));
  },

  /**
   * Return this to fail, but to keep this crank's changes, with which the handler has itself taken back all its effects.
   * The caller hears `failed`, and no undo is sent. The kernel takes the handler's word for it.
   */
  undone(why: Error | string): Undone {
    requireWorkflow("undo by hand");
    return new Undone(typeof why === "string" ? why : why.message);
  },

  /**
   * Promises that this handler returns {@link undone} if the one call that it awaits next fails with `leftNoEffect`. A cancel
   * may then fail that call, though the handler has made changes with no undo. In an `@isolated` method it does nothing.
   */
  undoByHand(): void {
    requireWorkflow("undo by hand");
    tell(begin(Ask.UndoByHand));
  },

  /**
   * In a workflow, waits until a condition on this actor's fields and rows holds, and says whether it does:
   * `await ctx.waitUntil(() => this.isAffirmed, due - Date.now())`. It is false only once the timeout has passed.
   *
   * The condition is looked at now, whenever what it has read is written, and at the timeout. It may only read, and must do so through
   * `this`. The handler goes on in the crank of the last look, and in an `@isolated` method only that look counts as a read.
   */
  waitUntil(condition: () => boolean | undefined, timeoutMs: number): Promise<boolean> {
    requireWorkflow("wait for a condition");
    const deadlineMs = milliseconds(current().nowMs + milliseconds(timeoutMs));
    return awaitCondition(() => look(condition, deadlineMs));
  },

  /** In a workflow, ends the crank, and goes on after this much batch time. With 0 or less, as soon as others have had a turn. */
  sleep(durationMs: number): Promise<void> {
    requireWorkflow("sleep");
    const start = begin(Ask.Sleep);
    writeVarint(milliseconds(durationMs));
    return awaitSleep(start);
  },

  /** Sends this actor a one-way message after a while: `ctx.after(5000, ctx.me(Auction).close())`. */
  after(delayMs: number, message: Call<unknown>): Timer {
    return ctx.at(current().nowMs + milliseconds(delayMs), message);
  },

  /** Sends this actor a one-way message once `Date.now()` reaches `atMs`. */
  at(atMs: number, message: Call<unknown>): Timer {
    const start = begin(Ask.SetTimer);
    writeVarint(milliseconds(atMs));
    Call.writeTimer(message, current().type.name, current().id);
    ask(start);
    const timer = readBigVarint();
    seek(start);
    return timer;
  },

  /** Cancels one of this actor's timers, and says whether it was still to be delivered. Any part of a split actor can cancel it, and waits for the part that has set it. */
  cancel(timer: Timer): boolean {
    const start = begin(Ask.CancelTimer);
    writeBigVarint(BigInt.asUintN(64, timer));
    ask(start);
    const wasPending = readByte() === 1;
    seek(start);
    return wasPending;
  },

  /**
   * In a workflow, sends an HTTP request to a server that the operator has allowed, and gives its response, whatever the status.
   *
   * It leaves the cluster only once this crank is saved and agreed on. It may then be sent more than once, always with
   * the same `Idempotency-Key`, and the handler gets exactly one answer. A failure of kind `"unsent"` says that the
   * server never got it. After any other, it may have been carried out.
   */
  fetch(url: string, options: FetchOptions = {}): Promise<FetchResponse> {
    return fetch(url, options);
  },

  /** Publishes an event to the world outside, in this actor's feed and in its kernel's. */
  emit(topic: string, data: unknown): void {
    const start = begin(Ask.Emit);
    writeString(topic);
    writeValue(EVENT, data, "event");
    tell(start);
  },

  /**
   * Publishes an event in the feeds of 1 to 16 actors of one type, and nowhere else:
   * `ctx.emitTo(Firm, [buyer, seller], "settled", trade)`. No code of theirs runs, and they need not exist.
   */
  emitTo(type: Class, ids: readonly string[], topic: string, data: unknown): void {
    if (!Array.isArray(ids) || ids.length === 0) throw new TypeError("an event needs a list of at least one id");
    let name = "";
    for (let at = 0; at < ids.length; at++) name = checkName(type, ids[at]);
    const start = begin(Ask.EmitTo);
    writeString(name);
    writeVarint(ids.length);
    for (let at = 0; at < ids.length; at++) writeString(ids[at]);
    writeString(topic);
    writeValue(EVENT, data, "event");
    tell(start);
  },
};

/** Says whether a condition holds, or gives the call that ends when it is to be looked at again. */
function look(condition: () => unknown, deadlineMs: number): boolean | number {
  let holds: unknown = true, call: number | undefined;
  tell(begin(Ask.BeginCondition));
  try {
    holds = peek(condition);
  } finally {
    const start = begin(Ask.EndCondition);
    writeVarint(holds ? 0 : deadlineMs);
    ask(start);
    call = readByte() === 1 ? readVarint() : undefined;
    seek(start);
  }
  if (call !== undefined) return call;
  noteRead();
  if (holds instanceof Promise) throw new TypeError("a condition cannot be async");
  return Boolean(holds);
}

/** Gives a place in {@link LOCATIONS}, to which a branch adds the number of its kernel. */
function locate(type: Class, id: string): number {
  const name = checkName(type, id), start = begin(Ask.Locate);
  writeNames(name, id);
  ask(start);
  if (bytes[start] !== BRANCH) return bytes[start];
  const found = readByte() + readVarint();
  seek(start);
  return found;
}
