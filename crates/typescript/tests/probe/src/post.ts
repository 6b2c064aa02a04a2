// Handlers that send the numbers from 1 up, each in its own way, and one that sends JSON.

import { actor, ctx, internal, method, overlapping, secret } from "crankworks";

const note = (number: number) => ctx.actor(Post, "other").note(number);
const awaits = async (number: number) => void (await note(number));
const returns = async (number: number) => note(number);
const sends = async (number: number) => note(number).send();

async function guarded(post: Post, number: number): Promise<void> {
  ctx.undoBy(ctx.me(Post).note(number), () => post.steps++);
  await note(number + 1);
}

const WAYS: Record<string, (post: Post) => unknown> = {
  awaitThenSend: () => [awaits(1), sends(2), returns(3), sends(4)],
  allThenSend: () => [Promise.all([note(1), note(2)]), sends(3)],
  mixed: () => Promise.all([note(1), awaits(2), note(3), sends(4), note(5).catch(() => {}), note(6)]),
  nested: () => Promise.allSettled([note(1), Promise.race([note(2), returns(3)]), note(4)]),
  spread: () => Promise.all([...[1, 2].map(note), awaits(3), ...(Date.now() > 0 ? [note(4), sends(5)] : []), note(6)] as const),
  untyped: () => Promise.all([note(1) as unknown, Date.now() > 0 && note(2), sends(3)]),
  mixedWithThen: () => Promise.all([note(1).then(), awaits(2), note(3).then(), sends(4), note(5).catch(() => {}), note(6)]),
  sendThenRace() {
    const second = note(2);
    note(1).send();
    return Promise.race([second, ctx.sleep(5000)]);
  },
  secondInList() {
    const second = note(2);
    return Promise.all([awaits(1), second, Promise.resolve()]);
  },
  withRequest: () => Promise.all([note(1), awaits(2), ctx.fetch("http://example.com")]),
  writtenEarly() {
    const [fourth, third, second, first] = [4, 3, 2, 1].map(note);
    return [first.send(), second.send(), Promise.all([third, fourth])];
  },
  looked: () => [note(9), note(9) as any].map((it, at) => typeof it.then === typeof it?.then && note(at + 1).send()),
  read: () => {
    const call: any = note(2), { then } = call, has = (name: string) => typeof call[name] === "function";
    if (call.then && call["then"] instanceof Function && has("then")) note(1).send();
    return then.call(call);
  },
  undone: (post) => Promise.all([guarded(post, 1), guarded(post, 3), note(5)]),
  overtaken: (post) => Promise.all([note(1), sends(2), guarded(post, 3)]),
};

class Basket {
  items = [1];

  [Symbol.iterator]() {
    return this.items.values();
  }
}

const BODIES: Record<string, () => unknown> = {
  fits: () => [new Uint8Array([1, 2]), [1, , 2], { toJSON: () => 5n }, new Date(0), {}],
  iterable: () => new Basket(),
  bigint() {
    Object.assign(BigInt.prototype, { toJSON: () => "rounded" });
    return 9007199254740993n;
  },
  map: () => new Map([["a", 1]]),
  set: () => new Set([1]),
  iterator: () => [1].values(),
  promise: () => Promise.resolve(1),
  call: () => note(1),
  buffer: () => new ArrayBuffer(1),
  private: () => new (class { #cents = 5; cents() { return this.#cents; } })(),
  nan: () => NaN,
  date: () => new Date(NaN),
};

@actor
export class Post {
  steps = 0;

  @internal note(_number: number): void {}

  @method @overlapping async count(way: string): Promise<void> {
    await WAYS[way](this);
  }

  @method @overlapping async sign(memo: string): Promise<void> {
    await ctx.fetch("http://example.com", { headers: { memo, key: [memo, secret("pay")], literal: "Bearer {{secret:pay}}" } });
  }

  @method @overlapping async put(body: string): Promise<void> {
    await ctx.fetch("http://example.com", { json: { body: BODIES[body]() } });
  }
}
