// Keeps the order of a list that is given to `Promise.all`, `allSettled`, `race` or `any`.
//
// A call is sent when it is awaited, which is only once the whole list has been evaluated. A helper that stands later in
// the list has sent its own messages by then. So each call in a list literal is compiled to be sent where it stands. A
// list that was made elsewhere is refused if it mixes calls with promises, whether its type shows that or only its items do.
// A list of bare calls has no such helper, so a transaction makes them together.

import ts from "typescript";
import { isOurs } from "./actors.mjs";
import { within } from "./syntax.mjs";

const MIXED = "the promises in this list are already under way, and would overtake its calls: write each call as `call.then()`, which sends it where it stands";

/**
 * Gives what to insert in a file.
 *
 * @param {ts.TypeChecker} checker
 * @param {ts.SourceFile} file
 * @param {import("./complaints.mjs").Complaints} complaints
 * @returns {[place: number, text: string][]}
 */
export function sendListsInOrder(checker, file, complaints) {
  /** @type {[place: number, text: string][]} */
  const insertions = [];
  for (const join of within(file, isJoin, true)) {
    const parts = partsOf(join.arguments[0]).map(([node, isList]) => {
      const type = checker.getTypeAtLocation(node);
      return { node, isList, types: isList ? alternatives(type).flatMap((it) => itemTypes(checker, it)) : alternatives(type) };
    });
    const areBare = parts.every(({ types }) => types.every((it) => isOurs(it.symbol, "Call"))) && within(join, ts.isAwaitExpression).length === 0;
    const send = areBare ? "__sendInWorkflow" : "__sendIfCall";
    for (const { node, isList, types } of parts) {
      if (!types.some((it) => isOurs(it.symbol, "Call") || isUnknown(it))) continue;
      if (isList && types.some((it) => it.symbol?.name === "Promise")) complaints.add(node, MIXED);
      if (node === join.arguments[0]) continue;
      insertions.push([node.getStart(), isList ? "Array.from(" : `${send}(`], [node.end, isList ? `, ${send})` : ")"]);
    }
  }
  refuseHiddenMixtures(checker, file, complaints);
  return insertions;
}

/**
 * Refuses a helper that is begun after a call, in what may go to any combinator: the arguments of a function, a list or object
 * among them, and a list that is declared with a type or pushed to.
 *
 * @param {ts.TypeChecker} checker
 * @param {ts.SourceFile} file
 * @param {import("./complaints.mjs").Complaints} complaints
 */
function refuseHiddenMixtures(checker, file, complaints) {
  const holdersOfCalls = new Set();
  for (const node of within(file, (/** @type {ts.Node} */ it) => ts.isCallExpression(it) || ts.isVariableDeclaration(it), true)) {
    if (isJoin(node)) continue;
    const isDeclared = ts.isVariableDeclaration(node);
    const list = isDeclared ? node.name : node.expression.name?.text === "push" && node.expression.expression;
    const holder = (list && checker.getSymbolAtLocation(list)) || node;
    for (const item of isDeclared ? (node.initializer ? itemsOf(node.initializer) : []) : node.arguments.flatMap(itemsOf)) {
      const type = checker.getTypeAtLocation(item);
      const types = checker.isArrayType(type) ? itemTypes(checker, type) : alternatives(type);
      const isHelper = ts.isCallExpression(item) && !/^(ctx|Promise)\.\w+$/.test(item.expression.getText());
      const overtakes = isHelper && holdersOfCalls.has(holder) && types.some((it) => it.symbol?.name === "Promise");
      if (overtakes && (!isDeclared || node.type)) complaints.add(item, MIXED);
      if (types.some((it) => isOurs(it.symbol, "Call"))) holdersOfCalls.add(holder);
    }
  }
}

/**
 * What is written in a list or an object, at any depth. Anything else is its own item.
 *
 * @param {ts.Node} node
 * @returns {ts.Node[]}
 */
function itemsOf(node) {
  if (ts.isArrayLiteralExpression(node)) return node.elements.flatMap(itemsOf);
  if (ts.isObjectLiteralExpression(node)) return node.properties.filter(ts.isPropertyAssignment).flatMap((it) => itemsOf(it.initializer));
  return ts.isSpreadElement(node) || ts.isParenthesizedExpression(node) || ts.isAsExpression(node) ? itemsOf(node.expression) : [node];
}

/** @param {ts.Node} node */
function isJoin(node) {
  if (!ts.isCallExpression(node) || node.arguments.length !== 1 || !ts.isPropertyAccessExpression(node.expression)) return false;
  const { expression, name } = node.expression;
  return expression.getText() === "Promise" && ["all", "allSettled", "race", "any"].includes(name.text);
}

/**
 * The items that are written in a list, and the lists from elsewhere that it consists of.
 *
 * @param {ts.Expression} list
 * @returns {[node: ts.Expression, isList: boolean][]}
 */
function partsOf(list) {
  if (ts.isParenthesizedExpression(list) || ts.isAsExpression(list) || ts.isSatisfiesExpression(list)) return partsOf(list.expression);
  if (ts.isConditionalExpression(list)) return [list.whenTrue, list.whenFalse].flatMap(partsOf);
  if (!ts.isArrayLiteralExpression(list)) return [[list, true]];
  return list.elements.flatMap((item) => (ts.isSpreadElement(item) ? partsOf(item.expression) : ts.isOmittedExpression(item) ? [] : [[item, false]]));
}

/** @param {ts.Type} type */
function alternatives(type) {
  return type.isUnion() ? type.types : [type];
}

/**
 * Whether a call may be hiding behind a type.
 *
 * @param {ts.Type} type
 */
function isUnknown(type) {
  return (type.flags & (ts.TypeFlags.Any | ts.TypeFlags.Unknown | ts.TypeFlags.TypeParameter)) !== 0 || type.symbol?.name === "PromiseLike";
}

/**
 * Arrays, tuples, sets and iterators all name their items among their type arguments.
 *
 * @param {ts.TypeChecker} checker
 * @param {ts.Type} list
 */
function itemTypes(checker, list) {
  const reference = /** @type {ts.TypeReference} */ (list);
  return reference.objectFlags & ts.ObjectFlags.Reference ? checker.getTypeArguments(reference).flatMap(alternatives) : [];
}
