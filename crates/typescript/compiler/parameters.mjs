// Finds what the engine would compute wrongly: a closure in a default value that shares a changing parameter.
//
// QuickJS gives a function's body copies of the parameters that such a closure has. So neither sees what the other assigns.

import ts from "typescript";
import { targetOf, within } from "./syntax.mjs";

/** The methods that are done with their callback before the function's body begins. */
const AT_ONCE = /^(map|flatMap|filter|reduce|some|every|find\w*|sort|toSorted|from|replace|replaceAll)$/;

/**
 * The first such use of a parameter in the bundled script, where an inner variable never has the name of an outer one.
 *
 * @param {string} script
 */
export function findSharedParameter(script) {
  const file = ts.createSourceFile("script.js", script, ts.ScriptTarget.Latest, true);
  for (const parameter of within(file, ts.isParameter, true)) {
    for (const closure of within(parameter, isLasting, true)) {
      const own = parameter.parent.parameters.flatMap((/** @type {ts.ParameterDeclaration} */ it) => namesIn(it.name));
      const assigned = within(parameter.parent, targetOf, true).flatMap((/** @type {ts.Node} */ it) => namesIn(targetOf(it)));
      for (const use of within(closure, ts.isIdentifier, true)) {
        const isVariable = use.parent.name !== use || ts.isShorthandPropertyAssignment(use.parent);
        if (isVariable && own.includes(use.text) && assigned.includes(use.text)) return { name: use.text, ...file.getLineAndCharacterOfPosition(use.getStart()) };
      }
    }
  }
  return undefined;
}

/** @param {ts.Node} node */
function isLasting(node) {
  const callee = ts.isCallExpression(node.parent) ? node.parent.expression : node;
  return ts.isFunctionLike(node) && !(ts.isPropertyAccessExpression(callee) && AT_ONCE.test(callee.name.text));
}

/**
 * The variables that a pattern binds or assigns.
 *
 * @param {any} pattern
 * @returns {string[]}
 */
function namesIn(pattern) {
  if (ts.isIdentifier(pattern)) return [pattern.text];
  if (ts.isBindingElement(pattern) || ts.isShorthandPropertyAssignment(pattern)) return namesIn(pattern.name);
  if (ts.isPropertyAssignment(pattern)) return namesIn(pattern.initializer);
  if (ts.isSpreadElement(pattern) || ts.isSpreadAssignment(pattern)) return namesIn(pattern.expression);
  return (pattern.elements ?? pattern.properties ?? []).flatMap(namesIn);
}
