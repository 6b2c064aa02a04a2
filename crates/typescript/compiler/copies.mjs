// A write whose value comes from what was in the same place before an await.
//
// That throws at run time, unless the handler has read the place again: nothing there can tell whether such a read was
// used. So those cases are refused here, by following the value back to its origins.

import ts from "typescript";
import { asCallerSpells, origins, stacksTo, waitsAfter } from "./origins.mjs";
import { memberOf, STALE, within } from "./syntax.mjs";

const { SyntaxKind } = ts;
const COMPARISONS = ["===", "!==", "==", "!=", "<", "<=", ">", ">="];

export function findStaleCopies(state, file, complaints) {
  for (const change of within(file, (node) => writeOf(state, node), true)) {
    const write = writeOf(state, change);
    const copy = stacksTo(state.calls, change).map((frames) => staleCopy(state, write, frames)).find(Boolean);
    if (copy) complaints.add(copy, `${STALE}, so \`${copy.getText()}\` is stale here: read \`${write.place}\` again`);
  }
}

/** The part of a written value that is stale, if the write is reached through these frames. */
function staleCopy(state, { place: text, value, table, key, isPart }, frames) {
  const place = (level) => (level === 0 ? text : asCallerSpells(place(level - 1), frames, level - 1));
  const isPlace = (node, text) => reads(state, node, text, new Set());
  const trace = (node, level, sourceOf, skipsKeys) => origins({ checker: state.checker, frames, place, sourceOf, skipsKeys, seen: new Map() }, node, level);
  // The arrays of entries that the row's key comes from.
  const lists = trace(key, 0, (node) => isCollected(node, table) && node, () => false).map(({ source }) => source);
  const sourceOf = (node, text) => (isPlace(node, text) || lists.includes(node) ? node : copyOf(state.checker, node, text));
  const originsOf = (node, level = 0) => trace(node, level, sourceOf, (source) => lists.includes(source));
  const found = originsOf(value);
  if (found.length === 0 || !found.every(({ isOld }) => isOld)) return undefined;

  const fresh = frames.flatMap(({ owner, at }, level) => {
    const isFresh = (node) => node.end <= at.end && isPlace(node, place(level)) && !waitsAfter(frames, level, node);
    return within(owner.body, isFresh).map((read) => ({ read, level }));
  });
  // `if (this.count === old)` makes sure of the copy, and `if (this.status === "busy")` that nobody has stepped in.
  const isSure = ({ read, level }) => {
    const test = ts.findAncestor(read, (node) => COMPARISONS.includes(node.operatorToken?.getText()));
    return [test?.left, test?.right].some((side) => side && (ts.isStringLiteral(side) || originsOf(side, level).some(({ isOld }) => isOld)));
  };
  const isWatched = !isPart && fresh.length === 0 && found.every(({ source, isFar }) => !isFar && !lists.includes(source));
  if (isWatched || fresh.some(isSure)) return undefined;
  const isCopy = (node) => (ts.isIdentifier(node) || copyOf(state.checker, node, text)) && originsOf(node).length > 0;
  return within(value, isCopy)[0] ?? value;
}

/** For a write to the state, its value, and the text that would read what it replaces. To write a part of a field reads the field. */
function writeOf({ fields, tables, isActor }, node) {
  if (node.operatorToken?.kind === SyntaxKind.EqualsToken) {
    const field = memberOf(node.left, isActor);
    return fields.has(field?.name.text) && { place: node.left.getText(), value: node.right, isPart: field !== node.left };
  }
  if (!ts.isCallExpression(node) || node.expression.name?.text !== "set" || node.arguments.length !== 2) return false;
  const table = node.expression.expression, [key, value] = node.arguments;
  return tables.has(memberOf(table, isActor)?.name.text) && { place: `${table.getText()}.get(${key.getText()})`, value, key, table: table.getText() };
}

/** Whether a node reads a place: as it is written, in a pattern, or by calling a method that does. */
function reads(state, node, place, seen) {
  if (ts.isBindingElement(node)) return pathOf(node) === place;
  if (![ts.isPropertyAccessExpression, ts.isElementAccessExpression, ts.isCallExpression].some((is) => is(node))) return false;
  if (node.getText() === place) return !(node.parent.left === node && node.parent.operatorToken.kind === SyntaxKind.EqualsToken);
  if (!ts.isPropertyAccessExpression(node) || node.expression.kind !== SyntaxKind.ThisKeyword) return false;
  const method = state.checker.getSymbolAtLocation(node)?.valueDeclaration?.body;
  if (method === undefined || seen.has(method)) return false;
  seen.add(method);
  return within(method, (inner) => reads(state, inner, place, seen), true).length > 0;
}

/** For `cash` in `const { cash } = this`, the text `this.cash`. */
function pathOf(node) {
  if (!ts.isBindingElement(node)) return node.initializer?.getText();
  return ts.isObjectBindingPattern(node.parent) ? `${pathOf(node.parent.parent)}.${(node.propertyName ?? node.name).getText()}` : undefined;
}

/** For `copy.qty` and the place `this.order.qty`, the `{ ...this.order }` or `structuredClone(this.order)` that made the copy. */
function copyOf(checker, node, place) {
  let root = node;
  while (ts.isPropertyAccessExpression(root) || ts.isElementAccessExpression(root)) root = root.expression;
  const made = root !== node && ts.isIdentifier(root) ? checker.getSymbolAtLocation(root)?.valueDeclaration?.initializer : undefined;
  if (made === undefined) return undefined;
  const [first] = made.properties ?? made.elements ?? [];
  const whole = made.expression?.text === "structuredClone" ? made.arguments[0] : first?.getText().startsWith("...") && first.expression;
  return whole && whole.getText() + node.getText().slice(root.text.length) === place ? made : undefined;
}

/** Whether a node gathers the entries of a table in an array. */
function isCollected(node, table) {
  const isRows = (it) => it !== undefined && (it.getText() === table || it.getText().startsWith(`${table}.entries(`));
  if (ts.isSpreadElement(node)) return isRows(node.expression);
  if (!ts.isCallExpression(node)) return false;
  return node.expression.getText() === "Array.from" ? isRows(node.arguments[0]) : node.expression.name?.text === "toArray" && isRows(node.expression.expression);
}
