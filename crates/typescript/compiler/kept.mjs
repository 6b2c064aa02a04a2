// Marks the callbacks of `ctx.keepOnFailure` that plainly change no object.
//
// Around any other callback, a step must copy and compare the fields that it has in hand, which a loop cannot afford. So this
// only saves fuel: what it does not understand is left to that comparison.

import ts from "typescript";
import { isOurs } from "./actors.mjs";
import { SDK } from "./complaints.mjs";
import { targetOf, within } from "./syntax.mjs";

/** Syntax that does nothing but evaluate its parts, unless it assigns. */
const INERT = [
  ts.isToken, ts.isBlock, ts.isExpressionStatement, ts.isIfStatement, ts.isReturnStatement, ts.isVariableStatement,
  ts.isVariableDeclarationList, ts.isVariableDeclaration, ts.isParenthesizedExpression, ts.isNonNullExpression, ts.isAsExpression,
  ts.isVoidExpression, ts.isPrefixUnaryExpression, ts.isPostfixUnaryExpression, ts.isBinaryExpression, ts.isConditionalExpression,
  ts.isTemplateExpression, ts.isTemplateSpan, ts.isArrayLiteralExpression, ts.isObjectLiteralExpression, ts.isPropertyAssignment,
  ts.isShorthandPropertyAssignment,
];

const { StringLike, NumberLike, BigIntLike, BooleanLike, Null, Undefined } = ts.TypeFlags;
const SCALAR = StringLike | NumberLike | BigIntLike | BooleanLike | Null | Undefined;

/**
 * Gives what to insert in a file. `sdk/undo.ts` reads the mark.
 *
 * @param {ts.Program} program
 * @param {ts.SourceFile} file
 * @param {ts.Node[]} classes Those of the actors.
 * @returns {[place: number, text: string][]}
 */
export function markShallowCallbacks(program, file, classes) {
  const checker = program.getTypeChecker();

  /** @param {ts.Node} target */
  const isScalarField = (target) => {
    if (!ts.isPropertyAccessExpression(target) || target.expression.kind !== ts.SyntaxKind.ThisKeyword) return false;
    const field = checker.getSymbolAtLocation(target)?.valueDeclaration;
    if (field === undefined || !classes.includes(field.parent)) return false;
    const type = checker.getTypeAtLocation(field);
    return (type.isUnion() ? type.types : [type]).every((it) => it.flags & SCALAR);
  };

  /** @param {ts.CallExpression} call */
  const isHarmless = (call) => {
    const declared = checker.getResolvedSignature(call)?.declaration;
    if (declared === undefined || call.arguments.some((it) => checker.getTypeAtLocation(it).getCallSignatures().length > 0)) return false;
    if (program.isSourceFileDefaultLibrary(declared.getSourceFile())) return /^(Math\.\w+|Date\.now|String|Number|BigInt)$/.test(call.expression.getText());
    return declared.getSourceFile().fileName.startsWith(SDK) && ts.getNameOfDeclaration(declared)?.getText() !== "destroy";
  };

  /** @type {(node: ts.Node) => boolean} */
  const isShallow = (node) => {
    if (ts.isTypeNode(node)) return true;
    const target = targetOf(node);
    if (target !== undefined && !ts.isIdentifier(target) && !isScalarField(target)) return false;
    if (ts.forEachChild(node, (it) => !isShallow(it))) return false;
    if (ts.isCallExpression(node)) return isHarmless(node);
    if (!ts.isPropertyAccessExpression(node) && !ts.isElementAccessExpression(node)) return INERT.some((is) => is(node));
    const members = ts.isPropertyAccessExpression(node) ? [checker.getSymbolAtLocation(node)] : checker.getTypeAtLocation(node.expression).getProperties();
    return !members.some((member) => member?.declarations?.some((it) => ts.isAccessor(it) && !it.getSourceFile().fileName.startsWith(SDK)));
  };

  return within(file, ts.isCallExpression, true)
    .filter((call) => ts.isPropertyAccessExpression(call.expression) && isOurs(checker.getSymbolAtLocation(call.expression), "keepOnFailure"))
    .map((call) => call.arguments[0])
    .filter((callback) => ts.isArrowFunction(callback) && callback.parameters.length === 0 && isShallow(callback.body))
    .map((callback) => [callback.end, ', "shallow"']);
}
