// Leads each `await` through `sdk/runtime/awaits.ts`, so that in a transaction it does not yield to other code.
//
// Packages await too, so this works on the bundled script. The bundler has turned `for await` and `await using` into plain awaits.

import ts from "typescript";
import { within } from "./syntax.mjs";

/**
 * Gives the new text of the script. Every line stays where it was.
 *
 * @param {string} script
 */
export function goOnAtOnce(script) {
  const file = ts.createSourceFile("script.js", script, ts.ScriptTarget.Latest, true);
  /** @type {[start: number, end: number, text: string][]} */
  const edits = within(file, ts.isAwaitExpression, true).flatMap((/** @type {ts.AwaitExpression} */ wait) => [
    [wait.getStart(), wait.getStart() + "await".length, "(__hasEnded("],
    [wait.end, wait.end, ") ? __outcome() : await __outcome())"],
  ]);
  let [text, passed] = ["", 0];
  for (const [start, end, added] of edits.toSorted(([one], [other]) => one - other)) {
    text += script.slice(passed, start) + added;
    passed = end;
  }
  return text + script.slice(passed);
}
