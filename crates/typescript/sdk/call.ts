// A message to an actor, and the ways to send it.

import { writeMessage } from "./runtime/blame.ts";
import { type Codec, writeValue } from "./runtime/codec.ts";
import { noteRead, watchForForward } from "./runtime/isolation.ts";
import { scene } from "./runtime/scene.ts";
import { awaitReply } from "./runtime/task.ts";
import { Ask, begin, cut, paste, tell, writeByte, writeString, writeVarint } from "./runtime/wire.ts";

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
 * Await it for the answer, {@link send} it one way, or {@link forward} it. To have several under way at
 * once, await them together with `Promise.all`, which sends them in the order written.
 */
export class Call<T> implements PromiseLike<T> {
  /** Encoded at once, so that a later change to the value does not reach it. Gone once it is sent. */
  private argument: ArrayBuffer | undefined;
  private timeoutMs: number | undefined;
  private reply: Promise<T> | undefined;

  constructor(private readonly target: Target, private readonly id: string, argument: unknown) {
    const start = begin();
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

  /** Stops waiting after this much batch time, with a failure of kind `"timeout"`. The call may still take effect. */
  timeout(limitMs: number): this {
    this.checkUnsent();
    this.timeoutMs = milliseconds(limitMs);
    return this;
  }

  then<A = T, B = never>(
    answered?: ((value: T) => A | PromiseLike<A>) | null,
    failed?: ((reason: any) => B | PromiseLike<B>) | null,
  ): Promise<A | B> {
    return Call.sendIfCall(this).reply!.then(answered, failed);
  }

  /** Gives a call's members without sending it. Anything else is left alone. */
  declare static unsent: (item: unknown) => unknown;

  // An `await` looks `then` up at once, but calls it only after the code that is running, which may send more. So the look sends.
  static {
    const { value } = Object.getOwnPropertyDescriptor(this.prototype, "then")!;
    function get(this: Call<unknown>) {
      Call.sendIfCall(this);
      return value;
    }
    Object.defineProperty(this.prototype, "then", { get });
    this.unsent = (item) => (item instanceof Call ? Object.create(item, { then: { value } }) : item);

    // `Promise.all` and its like pass each item through this. To wrap a reply in a second promise would double the task.
    const wrap: Function = Promise.resolve;
    Promise.resolve = function (this: PromiseConstructor, item?: unknown) {
      if (!(item instanceof Call && this === Promise)) return wrap.call(this, item);
      try {
        return Call.sendIfCall(item).reply;
      } catch (error) {
        return Promise.reject(error);
      }
    };
  }

  /** Sends it, and handles its failure. */
  catch<B>(failed: (reason: any) => B | PromiseLike<B>): Promise<T | B> {
    return this.then(undefined, failed);
  }

  /** Sends a call that is about to be awaited, unless that has been done. Anything else is left alone. */
  static sendIfCall<T>(item: T): T {
    if (item instanceof Call && item.reply === undefined) item.sendForReply();
    return item;
  }

  /** Whether it goes to the actor that is running. */
  static isForOwnActor(call: Call<unknown>): boolean {
    return call.id === scene.id && call.target.actorType === scene.type.name;
  }

  /** Writes the bare message, for the uses in which nobody here waits for its reply. */
  static writeEnvelope(call: Call<unknown>): void {
    writeString(call.target.actorType);
    writeString(call.id);
    Call.writeMethod(call);
  }

  /** The same without its address, which must be this one. */
  static writeTimer(call: Call<unknown>, actorType: string, id: string): void {
    if (call.target.actorType !== actorType || call.id !== id) {
      throw new TypeError("a timer's message goes to the actor that sets it: use `ctx.me(..)`");
    }
    Call.writeMethod(call);
  }

  private static writeMethod(call: Call<unknown>): void {
    if (call.timeoutMs !== undefined) throw new TypeError("a forward, an undo or a timer takes a new call, with no timeout");
    call.spend();
  }

  private sendForReply(): void {
    const start = this.dispatch(Ask.Call);
    writeByte(this.timeoutMs === undefined ? 0 : 1);
    if (this.timeoutMs !== undefined) writeVarint(this.timeoutMs);
    this.reply = awaitReply(start, this.target.result);
    // The reply from its own actor may tell the handler of the state.
    if (Call.isForOwnActor(this)) noteRead();
  }

  /** Begins the ask that sends this. */
  private dispatch(ask: Ask): number {
    const start = begin(ask);
    writeString(this.target.actorType);
    writeString(this.id);
    this.spend();
    return start;
  }

  private spend(): void {
    this.checkUnsent();
    writeString(this.target.name);
    paste(this.argument!);
    this.argument = undefined;
  }

  private checkUnsent(): void {
    if (this.argument === undefined) throw new TypeError("the call was already sent: write a new one");
  }
}

export function registerUndo(ask: Ask.Undo | Ask.UndoIfChanged | Ask.UndoInDoubt | Ask.AttachUndo, undo: Call<unknown>): void {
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
