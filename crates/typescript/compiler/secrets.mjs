// Makes a secret of `{{secret:NAME}}` in a literal that is a header's value, as apps once wrote it.
//
// Only the author can write a literal. No other text is ever searched for a secret.

import ts from "typescript";
import { isOurs } from "./actors.mjs";
import { within } from "./syntax.mjs";

/**
 * Gives what to insert in a file. Such a literal in any other place is refused, since it would be sent as it stands.
 *
 * @param {ts.TypeChecker} checker
 * @param {ts.SourceFile} file
 * @param {import("./complaints.mjs").Complaints} complaints
 * @returns {[place: number, text: string][]}
 */
export function convertSecrets(checker, file, complaints) {
  const namesSecret = (/** @type {ts.Node} */ node) => (ts.isStringLiteralLike(node) || ts.isTemplateLiteralToken(node)) && node.text.includes("{{secret:");
  const takesSecret = (/** @type {ts.Expression} */ node) => {
    const type = checker.getContextualType(node);
    return type?.isUnion() && type.types.some((it) => isOurs(it.symbol, "Secret"));
  };
  return within(file, namesSecret, true).flatMap((literal) => {
    if (ts.isStringLiteralLike(literal) && ts.isPropertyAssignment(literal.parent) && takesSecret(literal)) {
      return [[literal.getStart(), "__secretsIn("], [literal.end, ")"]];
    }
    complaints.add(literal, 'text cannot name a secret: give the header a value such as `["Bearer ", secret("pay")]`');
    return [];
  });
}
