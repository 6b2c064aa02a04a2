// Keeps `typeof value.then` from sending a call.
//
// An `await` looks `then` up, so that look sends. Packages ask the question too, so this works on the bundled script.

import ts from "typescript";
import { within } from "./syntax.mjs";

/**
 * Gives the new text of the script. Every line stays where it was.
 *
 * @param {string} script
 */
export function askWithoutSending(script) {
  if (!/typeof .*\.then\b/.test(script)) return script;
  const file = ts.createSourceFile("script.js", script, ts.ScriptTarget.Latest, true);
  /** @type {[place: number, text: string][]} */
  const insertions = [];
  for (const { expression: look } of within(file, ts.isTypeOfExpression, true)) {
    if (!ts.isPropertyAccessExpression(look) || look.name.text !== "then" || look.expression.kind === ts.SyntaxKind.SuperKeyword) continue;
    const isInChain = ts.isOptionalChain(look) && look.questionDotToken === undefined;
    insertions.push([look.expression.getStart(), "__unsent("], [look.expression.end, isInChain ? ")?" : ")"]);
  }
  for (const [place, added] of insertions.toSorted(([one], [other]) => other - one)) script = script.slice(0, place) + added + script.slice(place);
  return script;
}
