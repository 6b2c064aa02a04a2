// A message to an actor, and the ways to send it.

import { Failure } from "./failure.ts";
import { writeMessage } from "./runtime/blame.ts";
import { type Codec, writeValue } from "./runtime/codec.ts";
import { noteRead, watchForForward } from "./runtime/isolation.ts";
import { callNow } from "./runtime/nested.ts";
import { checkCall, isRolledBack } from "./runtime/roll-back.ts";
import { scene } from "./runtime/scene.ts";
import { saveForCallee } from "./runtime/state.ts";
import { awaitReply, listen, newWaiter, readReply, type Waiter } from "./runtime/task.ts";
import { isTransaction, requireWorkflow } from "./runtime/transaction.ts";
import { Ask, at, begin, closeCount, cut, here, openLength, paste, seek, tell, writeByte, writeNames, writeString, writeVarint } from "./runtime/wire.ts";

/** A transaction's calls are put to the host in groups of about this size, which is well below the most that one ask can hold. */
const GROUP_BYTES = 256 << 10;

/** Any class. */
export type Class = abstract new (...parameters: any[]) => object;

/** What a caller gets from a method that returns `R`. */
type Result<R> = R extends Undone ? never : R extends Forward<infer T> ? T : R;

type Methods<Owner, Made> = {
  readonly [Name in keyof Owner]: Owner[Name] extends (...argument: infer A) => infer R
    ? (...argument: A) => Call<[R] extends [Made] ? void : Result<Awaited<R>>>
    : never;
};

/** An actor to be called: it has each of its class's methods, and each of them writes a {@link Call}. */
export type Ref<C extends Class> = Methods<InstanceType<C>, never> & Methods<Omit<C, "prototype">, InstanceType<C>>;

/** What a call needs to know of the method that it is for. */
export interface Target {
  readonly actorType: string;
  readonly name: string;
  readonly argument: Codec;
  readonly result: Codec;
}

/** What a handler may return in place of a value. */
export abstract class Ending {
  /** Spends the reply handle. */
  abstract tell(): void;
}

/** The result of a handler that leaves the answering to another: see {@link Call.forward}. */
export class Forward<T> extends Ending {
  declare private readonly __forwarded: T;

  constructor(private readonly call: Call<T>) {
    super();
  }

  tell(): void {
    if (Call.isForOwnActor(this.call)) watchForForward();
    const start = begin(Ask.Forward);
    Call.writeEnvelope(this.call);
    tell(start);
  }
}

/** The result of a handler that fails, but has itself taken back all its effects: see `ctx.undone`. */
export class Undone extends Ending {
  constructor(private readonly message: string) {
    super();
  }

  tell(): void {
    const start = begin(Ask.Undone);
    writeMessage(this.message);
    tell(start);
  }
}

/**
 * A message that is written but not yet sent, to a method that answers with a `T`.
 *
 * Await it for the answer, {@link send} it one way, or {@link forward} it. A call that a transaction awaits is part of that
 * transaction. To have several under way at once, await them together with `Promise.all`, which sends them in the order written.
 */
export class Call<T> implements PromiseLike<T> {
  /** Encoded at once, so that a later change to the value does not reach it. Gone once it is sent. */
  private argument: ArrayBuffer | undefined;
  private timeoutMs: number | undefined;
  /** In a workflow, once it is sent. */
  private reply: Promise<T> | undefined;
  private waiter: Waiter | undefined;
  /** In a transaction, once it is made: whether it has failed, and its failure or its result. */
  private hasFailed: boolean | undefined;
  private outcome: unknown;

  constructor(private readonly target: Target, private readonly id: string, argument: unknown) {
    const start = here();
    writeValue(target.argument, argument, "argument");
    this.argument = cut(start);
  }

  /** Sends the message and forgets it. If its delivery fails it becomes a dead letter. */
  send(): void {
    if (this.timeoutMs !== undefined) throw new TypeError("only a call that is awaited can have a timeout");
    tell(this.dispatch(Ask.Send));
  }

  /** Return this from a handler, and the receiver's result goes straight to our caller. */
  forward(): Forward<T> {
    return new Forward(this);
  }

  /** In a workflow, stops waiting after this much batch time, with a failure of kind `"timeout"`. The call may still take effect. */
  timeout(limitMs: number): this {
    requireWorkflow("time out a call");
    this.checkUnsent();
    this.timeoutMs = milliseconds(limitMs);
    return this;
  }

  then<A = T, B = never>(
    answered?: ((value: T) => A | PromiseLike<A>) | null,
    failed?: ((reason: any) => B | PromiseLike<B>) | null,
  ): Promise<A | B> {
    return this.awaited().then(answered, failed);
  }

  /** Gives a call's members without sending it. Anything else is left alone. */
  declare static unsent: (item: unknown) => unknown;

  // An `await` looks `then` up at once, but calls it only after the code that is running, which may send more. So the look sends.
  static {
    const { value } = Object.getOwnPropertyDescriptor(this.prototype, "then")!;
    function get(this: Call<unknown>) {
      if (isTransaction) Call.make(this);
      else void this.awaited();
      return value;
    }
    Object.defineProperty(this.prototype, "then", { get });
    this.unsent = (item) => (item instanceof Call ? Object.create(item, { then: { value } }) : item);

    // `Promise.all` and its like pass each item through this. To wrap a reply in a second promise would double the task.
    const wrap: Function = Promise.resolve;
    Promise.resolve = function (this: PromiseConstructor, item?: unknown) {
      if (!(item instanceof Call && this === Promise)) return wrap.call(this, item);
      const reply = Call.promiseOf(item);
      if (item.waiter !== undefined) listen(item.waiter);
      return reply;
    };
  }

  /** Sends it, and handles its failure. */
  catch<B>(failed: (reason: any) => B | PromiseLike<B>): Promise<T | B> {
    return this.then(undefined, failed);
  }

  /** Sends a call that is about to be awaited, unless that has been done. Anything else is left alone. */
  static sendIfCall<T>(item: T): T {
    if (!(item instanceof Call)) return item;
    if (isTransaction) Call.make(item);
    else if (item.reply === undefined) item.sendForReply();
    return item;
  }

  /** The same in a list of bare calls, which a transaction leaves to its join. */
  static sendInWorkflow<T>(item: T): T {
    return isTransaction ? item : Call.sendIfCall(item);
  }

  /** Sends a call, unless that has been done, and gives its reply. That is rejected if it cannot be sent. */
  static promiseOf(call: Call<unknown>): Promise<unknown> {
    try {
      return isTransaction ? call.awaited() : Call.sendIfCall(call).reply!;
    } catch (error) {
      return Promise.reject(error);
    }
  }

  /** In a transaction, makes a call unless that has been done, and says whether it has failed. */
  static make(call: Call<unknown>): boolean {
    if (call.hasFailed !== undefined) return call.hasFailed;
    if (call.argument === undefined) call.checkUnsent();
    if (isRolledBack) checkCall();
    saveForCallee();
    callNow(call.dispatch(Ask.CallNow), [call], Call.hear);
    return call.hasFailed!;
  }

  /** The failure or the result of a call that has been made. */
  static outcomeOf(call: Call<unknown>): unknown {
    return call.outcome;
  }

  /** Makes the calls among these items as if one after another. Says whether all the items are calls that have now been made. */
  static makeTogether(items: unknown[]): boolean {
    let areMade = true;
    for (let next = 0; next < items.length; ) {
      if (items[next] instanceof Call || items.some((item) => item instanceof Call)) saveForCallee();
      const start = begin(Ask.CallAllNow), list = openLength(), group: Call<unknown>[] = [];
      for (; next < items.length; next++) {
        const item = items[next];
        if (!(item instanceof Call && item.argument !== undefined)) {
          areMade &&= item instanceof Call && item.hasFailed !== undefined;
          continue;
        }
        if (group.length > 0 && at - list + item.argument.byteLength > GROUP_BYTES) break;
        Call.writeEnvelope(item);
        group.push(item);
      }
      closeCount(list, group.length);
      if (group.length > 0 && isRolledBack) checkCall();
      if (group.length > 0) callNow(start, group, Call.hear);
      else seek(start);
    }
    return areMade;
  }

  /** Whether it goes to the actor that is running. */
  static isForOwnActor(call: Call<unknown>): boolean {
    return call.id === scene.id && call.target.actorType === scene.type.name;
  }

  /** Writes the bare message, for the uses in which nobody here waits for its reply. */
  static writeEnvelope(call: Call<unknown>): void {
    call.checkUntimed();
    call.spend();
  }

  /** The same without its address, which must be this one. */
  static writeTimer(call: Call<unknown>, actorType: string, id: string): void {
    if (call.target.actorType !== actorType || call.id !== id) {
      throw new TypeError("a timer's message goes to the actor that sets it: use `ctx.me(..)`");
    }
    call.checkUntimed();
    writeString(call.target.name);
    call.spendArgument();
  }

  private checkUntimed(): void {
    if (this.timeoutMs !== undefined) throw new TypeError("a forward, an undo or a timer takes a new call, with no timeout");
  }

  private static hear(call: Call<unknown>): void {
    call.hasFailed = (call.outcome = readReply(call.target.result)) instanceof Failure;
  }

  /** Its reply, after which some code goes on. */
  private awaited(): Promise<T> {
    if (isTransaction) return Call.make(this) ? Promise.reject(this.outcome) : Promise.resolve(this.outcome as T);
    if (this.reply === undefined) this.sendForReply();
    listen(this.waiter!);
    return this.reply!;
  }

  private sendForReply(): void {
    const start = this.dispatch(Ask.Call);
    writeByte(this.timeoutMs === undefined ? 0 : 1);
    if (this.timeoutMs !== undefined) writeVarint(this.timeoutMs);
    this.reply = awaitReply(start, (this.waiter = newWaiter(this.target.result, true)));
    // The reply from its own actor may tell the handler of the state.
    if (Call.isForOwnActor(this)) noteRead();
  }

  /** Begins the ask that sends this. */
  private dispatch(ask: Ask): number {
    const start = begin(ask);
    this.spend();
    return start;
  }

  private spend(): void {
    writeNames(this.target.actorType, this.id, this.target.name);
    this.spendArgument();
  }

  private spendArgument(): void {
    if (this.argument === undefined) this.checkUnsent();
    paste(this.argument!);
    this.argument = undefined;
  }

  private checkUnsent(): void {
    if (this.argument === undefined) throw new TypeError("the call was already sent: write a new one");
  }
}

export function registerUndo(ask: Ask.Undo | Ask.UndoIfChanged | Ask.AttachUndo, undo: Call<unknown>): void {
  const start = begin(ask);
  Call.writeEnvelope(undo);
  tell(start);
}

/** Rounds up, so that nothing happens earlier than was asked. A time that has passed, as `due - Date.now()` may be, counts as 0. */
export function milliseconds(value: number): number {
  const whole = Math.ceil(value);
  if (Number.isNaN(whole)) throw new RangeError(`${value} is not a number of milliseconds`);
  return Math.min(Math.max(whole, 0), Number.MAX_SAFE_INTEGER);
}
