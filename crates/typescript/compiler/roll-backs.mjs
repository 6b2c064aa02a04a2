// Tells the SDK which method a `ctx.rollBack(..)` stands in. `sdk/runtime/roll-back.ts` has the rule.

import ts from "typescript";
import { isOurs } from "./actors.mjs";
import { within } from "./syntax.mjs";

/**
 * Gives what to insert in a file: the method's name, as a further argument of each such call in its own body.
 *
 * @param {ts.TypeChecker} checker
 * @param {ts.SourceFile} file
 * @param {{ node: ts.Node, description: { name: string }, methods: { node: ts.Node, name: string }[] }[]} actors
 * @returns {[place: number, text: string][]}
 */
export function signRollBacks(checker, file, actors) {
  const isRollBack = (/** @type {ts.Node} */ node) =>
    ts.isCallExpression(node) && ts.isPropertyAccessExpression(node.expression) && isOurs(checker.getSymbolAtLocation(node.expression), "rollBack");
  return actors
    .filter((actor) => actor.node.getSourceFile() === file)
    .flatMap(({ description, methods }) => methods.flatMap(({ node, name }) => signatures(within(node, isRollBack), `${description.name}.${name}`)));
}

/**
 * @param {ts.CallExpression[]} calls
 * @param {string} method
 * @returns {[place: number, text: string][]}
 */
function signatures(calls, method) {
  const before = (/** @type {ts.CallExpression} */ call) => (call.arguments.length === 0 ? "undefined, " : call.arguments.hasTrailingComma ? "" : ", ");
  return calls.map((call) => [call.end - 1, before(call) + JSON.stringify(method)]);
}
