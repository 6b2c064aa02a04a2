// Who has asked for a handler to be rolled back, and whether its answer can still be true.
//
// The host can drop only all that a handler has done. That is what a method means by its own `ctx.rollBack`. But a function that it
// runs may mean only its own part, and the method may go on as if the rest stood. So a helper's roll-back counts only if the method
// answers with that very value, and calls nothing in between. Any other fails the handler.

import { fail } from "./blame.ts";
import { isWorkflow } from "./transaction.ts";

/** Whether the handler's answer is to drop all that it has done. */
export let isRolledBack = false;
/** The method that has asked in its own body, as `type.method`. If there is none, a helper has. */
let asker: string | undefined;
let given: unknown;

export function rollBack(value: unknown, method: string | undefined): void {
  if (isWorkflow) {
    fail("violation", "a workflow cannot roll back, since each of its cranks commits by itself: move this work into a transaction, and call that");
  }
  isRolledBack = true;
  asker = method;
  given = value;
}

/** A handler that is rolled back is about to make a call. */
export function checkCall(): void {
  if (asker === undefined) refuseHelper();
}

/** It is about to answer. */
export function checkAnswer(method: string, answer: unknown): void {
  if (asker === undefined) {
    // Any method might answer with nothing.
    if (given === undefined || given === null || !Object.is(given, answer)) refuseHelper();
  } else if (asker !== method) {
    const name = asker.slice(asker.lastIndexOf(".") + 1);
    fail("violation", `\`${name}\` has rolled back, which as a plain function it cannot do by itself: call it, as \`await ctx.me(..).${name}(..)\``);
  }
}

function refuseHelper(): never {
  fail(
    "violation",
    "a helper's `ctx.rollBack(value)` drops all that the method has done, so the method must answer with that value at once, " +
      "and it cannot be `undefined` or `null`: to drop only the helper's part, make it a method, and call it through `ctx.me(..)`",
  );
}
