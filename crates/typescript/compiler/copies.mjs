// A write whose value comes from what was in the same place before an await.
//
// That throws at run time, unless the handler has read the place again: nothing there can tell whether such a read was
// used. So those cases are refused here, by following the value back to its origins.

import ts from "typescript";
import { asCallerSpells, calleeOf, origins, stacksTo, waitsAfter } from "./origins.mjs";
import { memberOf, STALE, within } from "./syntax.mjs";

const { SyntaxKind } = ts;
/** These say nothing of the value in a row. */
const BLIND = ["set", "delete", "has", "keys"];
const COMPARISONS = ["===", "!==", "==", "!=", "<", "<=", ">", ">="];

export function findStaleCopies(state, file, complaints) {
  for (const change of within(file, (node) => writeOf(state, node), true)) {
    const write = writeOf(state, change);
    const copy = stacksTo(state.calls, change).map((frames) => staleCopy(state, write, frames)).find(Boolean);
    if (copy) complaints.add(copy, `${STALE}, so \`${copy.getText()}\` is stale here: read \`${write.place}\` again`);
  }
}

/** The part of a written value that is stale, if the write is reached through these frames. */
function staleCopy(state, { place: text, name, value, table, key, isPart }, frames) {
  const place = (level) => (level === 0 ? text : asCallerSpells(place(level - 1), frames, level - 1));
  const isPlace = (node, text) => reads(state, node, text, new Set());
  const trace = (node, level, sourceOf, skipsKeys) => origins({ checker: state.checker, frames, place, sourceOf, skipsKeys, seen: new Map() }, node, level);
  // The arrays of entries that the row's key comes from.
  const lists = trace(key, 0, (node) => isCollected(node, table) && node, () => false).map(({ source }) => source);
  const sourceOf = (node, text) => (isPlace(node, text) || lists.includes(node) ? node : copyOf(state.checker, node, text));
  const originsOf = (node, level = 0) => trace(node, level, sourceOf, (source) => lists.includes(source));
  const found = originsOf(value);
  const age = Math.min(...found.map(({ waits }) => waits));
  if (found.length === 0 || age === 0) return undefined;

  // What passes a test and runs after the copy has become stale.
  const since = (test) => frames.flatMap(({ owner, at }, level) => {
    const isLater = (node) => node.end <= at.end && test(node, level) && waitsAfter(frames, level, node) < age;
    return within(owner.body, isLater).map((read) => ({ read, level }));
  });
  const fresh = since((node, level) => isPlace(node, place(level)));
  // `if (this.count === old)` makes sure of the copy, and `if (this.status === "busy")` that nobody has stepped in.
  const isSure = ({ read, level }) => {
    const test = ts.findAncestor(read, (node) => COMPARISONS.includes(node.operatorToken?.getText()));
    return [test?.left, test?.right].some((side) => side && (ts.isStringLiteral(side) || originsOf(side, level).some(({ waits }) => waits > 0)));
  };
  // Another function may spell the place in another way, so there any read of the field or the table counts.
  const entered = frames.map(({ owner }) => owner.body);
  const isReadAgain = fresh.length > 0 || (found.some(({ isFar }) => isFar) && since((node) => mayRead(state, node, name, new Set(entered))).length > 0);
  const isWatched = !isPart && !isReadAgain && found.every(({ source }) => !lists.includes(source));
  if (isWatched || fresh.some(isSure)) return undefined;
  const isCopy = (node) => (ts.isIdentifier(node) || copyOf(state.checker, node, text)) && originsOf(node).length > 0;
  return within(value, isCopy)[0] ?? value;
}

/** For a write to the state, its value, and the text that would read what it replaces. To write a part of a field reads the field. */
function writeOf({ fields, tables, isActor }, node) {
  if (node.operatorToken?.kind === SyntaxKind.EqualsToken) {
    const field = memberOf(node.left, isActor);
    return fields.has(field?.name.text) && { place: node.left.getText(), name: field.name.text, value: node.right, isPart: field !== node.left };
  }
  if (!ts.isCallExpression(node) || node.expression.name?.text !== "set" || node.arguments.length !== 2) return false;
  const table = node.expression.expression, [key, value] = node.arguments, name = memberOf(table, isActor)?.name.text;
  return tables.has(name) && { place: `${table.getText()}.get(${key.getText()})`, name, value, key, table: table.getText() };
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

/** Whether a node may read any part of a field or a table, by itself or through the functions that it names. */
function mayRead(state, node, name, seen) {
  const { checker, tables } = state;
  if (ts.isBindingElement(node) && (node.propertyName ?? node.name).text === name) return true;
  if (ts.isPropertyAccessExpression(node) && node.name.text === name && state.isActor(node.expression)) {
    const { left, operatorToken, name: method } = node.parent;
    return tables.has(name) ? !BLIND.includes(method?.text) : !(left === node && operatorToken.kind === SyntaxKind.EqualsToken);
  }
  const named = ts.isCallExpression(node) ? calleeOf(checker, node) : ts.isPropertyAccessExpression(node) && checker.getSymbolAtLocation(node)?.declarations?.find(ts.isGetAccessor);
  const body = ts.isFunctionLike(node) ? node.body : named?.body;
  if (!body || seen.has(body)) return false;
  return within(body, (inner) => mayRead(state, inner, name, seen.add(body)), true).length > 0;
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
