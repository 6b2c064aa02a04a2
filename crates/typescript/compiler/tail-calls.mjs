// Lets a loop through `then` run on a flat stack, by showing `sdk/runtime/awaits.ts` which calls are the last that a function makes.
//
//     const next = (left) => price().then(() => next(left - 1));
//
// It concerns the functions that return a `then`, and the listeners that return a call. Packages have those too, so this works on the bundled script.

import ts from "typescript";
import { within } from "./syntax.mjs";

/**
 * Gives the new text of the script. Every line stays where it was.
 *
 * @param {string} script
 * @param {(line: number) => boolean} isSdk
 */
export function markTailCalls(script, isSdk) {
  const file = ts.createSourceFile("script.js", script, ts.ScriptTarget.Latest, true);
  /** @type {Map<ts.Node, [opening: string, closing: string][]>} */
  const wrappings = new Map();
  /** @type {[place: number, text: string][]} */
  const insertions = [];
  const wrap = (node, opening, closing) => wrappings.set(node, [...(wrappings.get(node) ?? []), [opening, closing]]);

  for (const owner of within(file, canBeMarked, true)) {
    const calls = returnedBy(owner).filter((it) => isThen(it) || isPlainCall(it));
    const isWanted = calls.some(isThen) || (calls.length > 0 && isThen(owner.parent));
    if (!isWanted || isSdk(file.getLineAndCharacterOfPosition(owner.body.getStart()).line)) continue;

    if (ts.isFunctionDeclaration(owner)) insertions.push([owner.parent.getStart() + 1, ` __turns.mark(${owner.name.text});`]);
    else if (ts.isMethodDeclaration(owner)) wrap(owner, `static { __turns.mark(this${isStatic(owner) ? "" : ".prototype"}.${owner.name.text}); } `, "");
    else wrap(owner, "(__turns.mark(", "))");
    const taking = " const __turn = __turns.take();";
    if (ts.isBlock(owner.body)) insertions.push([owner.body.getStart() + 1, taking]);
    else wrap(owner.body, `{${taking} return (`, "); }");
    for (const call of calls) {
      if (isThen(call)) wrap(call.expression.expression, "__turns.beforeThen(__turn, ", ")");
      else wrap(call.arguments, `...__turns.pass(__turn, ${call.expression.getText()}, [`, "])");
    }
  }

  const around = (part, start, inside) => {
    const own = wrappings.get(part) ?? [];
    for (const [opening] of own) insertions.push([start(), opening]);
    inside();
    for (const [, closing] of own.toReversed()) insertions.push([part.end, closing]);
  };
  const visitList = (list) => around(list, () => list.pos, () => list.forEach(visit));
  const visit = (node) => around(node, () => node.getStart(), () => ts.forEachChild(node, visit, visitList));
  visit(file);
  let [text, passed] = ["", 0];
  for (const [place, added] of insertions.toSorted(([one], [other]) => one - other)) {
    text += script.slice(passed, place) + added;
    passed = place;
  }
  return text + script.slice(passed);
}

/** No code may run before its body does. */
function canBeMarked(node) {
  const isMethod = ts.isMethodDeclaration(node) && ts.isClassLike(node.parent) && ts.isIdentifier(node.name);
  const isFunction = ts.isArrowFunction(node) || ts.isFunctionExpression(node) || (ts.isFunctionDeclaration(node) && ts.isBlock(node.parent));
  const runsCode = (parameter) => within(parameter, (it) => ts.isCallExpression(it) || ts.isNewExpression(it), true).length > 0;
  return (isMethod || isFunction) && !node.asteriskToken && !node.parameters.some(runsCode);
}

/** The expressions after which a function does nothing but return their value. */
function returnedBy(owner) {
  const endsBlock = (node) => ts.isTryStatement(node) || ts.isForOfStatement(node);
  const isLast = (node) => ts.findAncestor(node, (it) => it === owner || endsBlock(it)) === owner;
  const results = ts.isBlock(owner.body) ? within(owner, ts.isReturnStatement).filter(isLast).map((it) => it.expression) : [owner.body];
  const lastOf = (node) => {
    if (node === undefined) return [];
    if (ts.isParenthesizedExpression(node)) return lastOf(node.expression);
    if (ts.isConditionalExpression(node)) return [node.whenTrue, node.whenFalse].flatMap(lastOf);
    return ts.isBinaryExpression(node) && GIVES_RIGHT.includes(node.operatorToken.kind) ? lastOf(node.right) : [node];
  };
  return results.flatMap(lastOf);
}

const GIVES_RIGHT = [ts.SyntaxKind.CommaToken, ts.SyntaxKind.AmpersandAmpersandToken, ts.SyntaxKind.BarBarToken, ts.SyntaxKind.QuestionQuestionToken];

function isThen(node) {
  const callee = ts.isCallExpression(node) && !ts.isOptionalChain(node) ? node.expression : undefined;
  return callee !== undefined && ts.isPropertyAccessExpression(callee) && ["then", "catch"].includes(callee.name.text) && callee.expression.kind !== ts.SyntaxKind.SuperKeyword;
}

/** Its callee can be looked up twice. */
function isPlainCall(node) {
  const callee = ts.isCallExpression(node) ? node.expression : undefined;
  if (callee === undefined) return false;
  return ts.isIdentifier(callee) ? callee.text !== "eval" : ts.isPropertyAccessExpression(callee) && callee.expression.kind === ts.SyntaxKind.ThisKeyword;
}

function isStatic(method) {
  return (ts.getCombinedModifierFlags(method) & ts.ModifierFlags.Static) !== 0;
}
