// Keeps code that only reads `value.then` from sending a call.
//
// An `await` looks `then` up, so that look sends. Packages ask the question too, so this works on the bundled script.

import ts from "typescript";
import { withInsertions, within } from "./syntax.mjs";

/**
 * Gives the new text of the script. Every line stays where it was.
 *
 * @param {string} script
 */
export function askWithoutSending(script) {
  const file = ts.createSourceFile("script.js", script, ts.ScriptTarget.Latest, true);
  /** @type {[place: number, text: string][]} */
  const insertions = [];
  for (const look of within(file, (/** @type {ts.Node} */ it) => ownerOfThen(it) !== undefined, true)) {
    const owner = /** @type {ts.Expression} */ (ownerOfThen(look));
    if (owner.kind === ts.SyntaxKind.SuperKeyword) continue;
    const isInChain = ts.isOptionalChain(look) && !ts.isNonNullChain(look) && look.questionDotToken === undefined;
    insertions.push([owner.getStart(), "__unsent("], [owner.end, !isInChain ? ")" : ts.isElementAccessExpression(look) ? ")?." : ")?"]);
  }
  return withInsertions(script, insertions);
}

/**
 * The value of which this reads `then` without calling it. Of computed names, any may be that if only a type is asked for.
 *
 * @param {ts.Node} node
 * @returns {ts.Expression | undefined}
 */
function ownerOfThen(node) {
  const isThen = (/** @type {ts.Node} */ name) => (ts.isIdentifier(name) || ts.isStringLiteralLike(name)) && name.text === "then";
  if (ts.isVariableDeclaration(node) && ts.isObjectBindingPattern(node.name)) {
    return node.name.elements.some((it) => isThen(it.propertyName ?? it.name)) ? node.initializer : undefined;
  }
  if (!ts.isPropertyAccessExpression(node) && !ts.isElementAccessExpression(node)) return undefined;
  const isNamed = ts.isPropertyAccessExpression(node) ? isThen(node.name) : isThen(node.argumentExpression) || ts.isTypeOfExpression(node.parent);
  const isCalled = ts.isCallExpression(node.parent) && node.parent.expression === node;
  // A `new` would take the wrapper for its class.
  const isConstructed = () => ts.findAncestor(node, (it) => ts.isNewExpression(it) && it.expression.pos === node.pos);
  return isNamed && !isCalled && !isConstructed() ? node.expression : undefined;
}
