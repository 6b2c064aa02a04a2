// The awaits that `compiler/awaits.mjs` would not see, at which the arms of a transaction would take turns.
//
// The one built-in function that awaits is written out here, and so is compiled like any other. An async generator makes each step
// at once. Code that is made from text can await only if a workflow makes it, since it then ends with that handler.

import { PromiseState, promiseState, runJob } from "./engine.ts";
import { isTransaction, isWorkflow } from "./transaction.ts";

Array.fromAsync = async function (this: unknown, items: any, map?: Function, owner?: unknown): Promise<any> {
  if (map !== undefined && typeof map !== "function") throw new TypeError("the second argument of `Array.fromAsync` must be a function");
  const isIterable = (items[Symbol.asyncIterator] ?? items[Symbol.iterator] ?? null) !== null;
  const list = typeof this === "function" ? new (this as ArrayConstructor)() : [];
  let length = 0;
  for await (const item of isIterable ? items : Array.from(items)) {
    list[length] = map === undefined ? item : await map.call(owner, item, length);
    length++;
  }
  list.length = length;
  return list;
};

const asyncGenerators = Object.getPrototypeOf(async function* () {}).prototype;
for (const name of ["next", "return", "throw"]) {
  const begin: Function = asyncGenerators[name];
  asyncGenerators[name] = function (this: unknown, value: unknown): Promise<unknown> {
    const step = begin.call(this, value);
    if (isTransaction) while (promiseState(step) === PromiseState.Pending && runJob());
    return step;
  };
}

const AWAITS = /\bawait\b|\basync\b[^]*\byield\b/;

/** Wraps what runs text as code. `opening` is what it puts before that text. */
function withoutAwaits<Run extends Function>(run: Run, opening: string): Run {
  function check(texts: unknown[]): any[] {
    if (!isWorkflow && AWAITS.test(`${opening} ${texts.filter((it) => typeof it === "string").join(" ")}`)) {
      throw new SyntaxError("only a workflow can make code that waits from text: write this function in a source file");
    }
    return texts;
  }
  return new Proxy(run, {
    apply: (plain, owner, texts) => Reflect.apply(plain, owner, check(texts)),
    construct: (plain, texts, target) => Reflect.construct(plain, check(texts), target),
  });
}

const KINDS = { "function": () => {}, "function*": function* () {}, "async function": async () => {}, "async function*": async function* () {} };
for (const [opening, example] of Object.entries(KINDS)) {
  const prototype = Object.getPrototypeOf(example);
  Object.defineProperty(prototype, "constructor", { value: withoutAwaits(prototype.constructor, opening) });
}
globalThis.Function = Function.prototype.constructor as FunctionConstructor;
// oxlint-disable-next-line no-eval -- This only wraps it.
globalThis.eval = withoutAwaits(globalThis.eval, "");
