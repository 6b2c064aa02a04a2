// Lets a loop through `then` run on a flat stack, by showing `sdk/runtime/awaits.ts` which calls are the last that a function makes.
//
//     const next = (left) => price().then(() => next(left - 1));
//
// It concerns the functions that return a `then`, and the listeners that return a call. Packages have those too, so this works on the bundled script.

import ts from "typescript";
import { within } from "./syntax.mjs";

const { SyntaxKind } = ts;

/** The operators whose right operand, if it is evaluated, is their value. */
const GIVES_RIGHT = [SyntaxKind.CommaToken, SyntaxKind.AmpersandAmpersandToken, SyntaxKind.BarBarToken, SyntaxKind.QuestionQuestionToken];

/** @typedef {ts.FunctionLikeDeclaration & { body: ts.Node }} Owner */
/** @typedef {ts.Node | ts.NodeArray<ts.Node>} Part */

/**
 * Gives the new text of the script. Every line stays where it was.
 *
 * @param {string} script
 * @param {(line: number) => boolean} isSdk
 */
export function markTailCalls(script, isSdk) {
  const file = ts.createSourceFile("script.js", script, ts.ScriptTarget.Latest, true), edits = new Edits();
  for (const owner of /** @type {Owner[]} */ (within(file, canBeMarked, true))) {
    const calls = returnedBy(owner).filter(ts.isCallExpression).filter((it) => targetOfThen(it) !== undefined || hasPlainCallee(it));
    const isWanted = calls.some(targetOfThen) || (calls.length > 0 && targetOfThen(owner.parent) !== undefined);
    if (isWanted && !isSdk(file.getLineAndCharacterOfPosition(owner.body.getStart()).line)) mark(owner, calls, edits);
  }
  return edits.applyTo(file);
}

/**
 * @param {Owner} owner
 * @param {ts.CallExpression[]} calls
 * @param {Edits} edits
 */
function mark(owner, calls, edits) {
  const name = owner.name?.getText(), isStatic = (ts.getCombinedModifierFlags(owner) & ts.ModifierFlags.Static) !== 0;
  if (ts.isFunctionDeclaration(owner)) edits.beginBlock(owner.parent, `__turns.mark(${name});`);
  else if (ts.isMethodDeclaration(owner)) edits.wrap(owner, `static { __turns.mark(this${isStatic ? "" : ".prototype"}.${name}); } `, "");
  else edits.wrap(owner, "(__turns.mark(", "))");

  const taking = "const __turn = __turns.take();";
  if (ts.isBlock(owner.body)) edits.beginBlock(owner.body, taking);
  else edits.wrap(owner.body, `{ ${taking} return (`, "); }");
  for (const call of calls) {
    const target = targetOfThen(call);
    if (target !== undefined) edits.wrap(target, "__turns.beforeThen(__turn, ", ")");
    else edits.wrap(call.arguments, `...__turns.pass(__turn, ${call.expression.getText()}, [`, "])");
  }
}

/** Insertions that nest as the syntax does. */
class Edits {
  /** @type {Map<Part, [opening: string, closing: string][]>} */
  #wrappings = new Map();
  /** @type {[place: number, text: string][]} */
  #insertions = [];

  /** @type {(part: Part, opening: string, closing: string) => void} */
  wrap(part, opening, closing) {
    this.#wrappings.set(part, [...(this.#wrappings.get(part) ?? []), [opening, closing]]);
  }

  /** @type {(block: ts.Node, statement: string) => void} */
  beginBlock(block, statement) {
    this.#insertions.push([block.getStart() + 1, ` ${statement}`]);
  }

  /** @param {ts.SourceFile} file */
  applyTo(file) {
    this.#visit(file);
    let [text, passed] = ["", 0];
    for (const [place, added] of this.#insertions.toSorted(([one], [other]) => one - other)) {
      text += file.text.slice(passed, place) + added;
      passed = place;
    }
    return text + file.text.slice(passed);
  }

  /** @type {(part: Part) => void} */
  #visit = (part) => {
    const own = this.#wrappings.get(part) ?? [];
    for (const [opening] of own) this.#insertions.push(["kind" in part ? part.getStart() : part.pos, opening]);
    if ("kind" in part) ts.forEachChild(part, this.#visit, this.#visit);
    else part.forEach(this.#visit);
    for (const [, closing] of own.toReversed()) this.#insertions.push([part.end, closing]);
  };
}

/**
 * No code may run before its body does.
 *
 * @param {ts.Node} node
 */
function canBeMarked(node) {
  if (!(ts.isArrowFunction(node) || ts.isFunctionExpression(node) || ts.isFunctionDeclaration(node) || ts.isMethodDeclaration(node))) return false;
  if (ts.isMethodDeclaration(node) && !(ts.isClassLike(node.parent) && ts.isIdentifier(node.name))) return false;
  if (ts.isFunctionDeclaration(node) && !ts.isBlock(node.parent)) return false;
  return node.asteriskToken === undefined && node.parameters.every((it) => within(it, ts.isCallOrNewExpression, true).length === 0);
}

/**
 * The expressions after which a function does nothing but return their value.
 *
 * @param {Owner} owner
 */
function returnedBy(owner) {
  if (!ts.isBlock(owner.body)) return lastOf(owner.body);
  const returns = /** @type {ts.ReturnStatement[]} */ (within(owner, ts.isReturnStatement));
  const lasts = returns.filter((node) => ts.findAncestor(node, (it) => it === owner || ts.isTryStatement(it) || ts.isForOfStatement(it)) === owner);
  return lasts.flatMap((it) => (it.expression === undefined ? [] : lastOf(it.expression)));
}

/** @type {(node: ts.Node) => ts.Node[]} */
function lastOf(node) {
  if (ts.isParenthesizedExpression(node)) return lastOf(node.expression);
  if (ts.isConditionalExpression(node)) return [node.whenTrue, node.whenFalse].flatMap(lastOf);
  return ts.isBinaryExpression(node) && GIVES_RIGHT.includes(node.operatorToken.kind) ? lastOf(node.right) : [node];
}

/**
 * For `a.then(..)` and `a.catch(..)`, the node `a`.
 *
 * @param {ts.Node} node
 */
function targetOfThen(node) {
  if (!ts.isCallExpression(node) || ts.isOptionalChain(node) || !ts.isPropertyAccessExpression(node.expression)) return undefined;
  const { expression: target, name } = node.expression;
  return ["then", "catch"].includes(name.text) && target.kind !== SyntaxKind.SuperKeyword ? target : undefined;
}

/**
 * Whether its callee can be looked up twice.
 *
 * @param {ts.CallExpression} call
 */
function hasPlainCallee({ expression: callee }) {
  if (ts.isIdentifier(callee)) return callee.text !== "eval";
  return ts.isPropertyAccessExpression(callee) && callee.expression.kind === SyntaxKind.ThisKeyword;
}
