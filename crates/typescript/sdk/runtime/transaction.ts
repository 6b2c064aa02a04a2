// The guest's half of a transaction.
//
// A transaction never waits. The host runs each callee inside the ask that calls it. If a callee is on another kernel, the host
// ends this run and later begins the handler again, with the earlier replies at hand. Nothing here can tell.

import { fail } from "./blame.ts";
import type { Kind } from "./registry.ts";

/** Whether the handler is a transaction that may call: one that waits, or is marked `@atomic`. */
export let isTransaction = false;
export let isWorkflow = false;

/** Says what kind of method the handler is. */
export function beginMethod(kind: Kind): void {
  "inline";
  if (kind === "transaction") return void (isTransaction = true);
  if (kind !== "plain") isWorkflow = true;
}

/** Fails a transaction that tries what only a workflow can do. */
export function requireWorkflow(what: string): void {
  if (isTransaction) fail("violation", `a transaction cannot ${what}: make the method a workflow, by marking it \`@isolated\` or \`@overlapping\``);
}

/** Keeps a workflow from running a transaction's method as a plain function, in which each await would commit. */
export function onlyInTransaction(name: string, handler: Function): Function {
  return function (this: unknown, argument: unknown) {
    if (!isTransaction) {
      fail("violation", `\`${name}\` is a transaction, and would not be one inside this method: call it, as \`await ctx.me(..).${name}(..)\``);
    }
    return handler.call(this, argument);
  };
}
