// Tells the SDK which method a `ctx.rollBack(..)` stands in. `sdk/runtime/roll-back.ts` has the rule.

import ts from "typescript";
import { isOurs } from "./actors.mjs";
import { within } from "./syntax.mjs";

/**
 * Gives what to insert in a file: the method's name, as a further argument of each such call in its own body.
 *
 * @param {ts.TypeChecker} checker
 * @param {ts.SourceFile} file
 * @returns {[place: number, text: string][]}
 */
export function signRollBacks(checker, file, actors) {
  const isRollBack = (node) => ts.isCallExpression(node) && node.expression.name?.text === "rollBack" && isOurs(checker.getSymbolAtLocation(node.expression), "rollBack");
  const sign = (path) => (call) => [call.end - 1, `${call.arguments.length === 0 ? "undefined, " : call.arguments.hasTrailingComma ? "" : ", "}${JSON.stringify(path)}`];
  return actors
    .filter((actor) => actor.node.getSourceFile() === file)
    .flatMap(({ description, methods }) => methods.flatMap(({ node, name }) => within(node, isRollBack).map(sign(`${description.name}.${name}`))));
}
