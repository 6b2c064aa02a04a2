// A write whose value comes from what was in the same place before an await.
//
// That throws at run time, unless the handler has read the place again, or has read too many rows for all to be watched.
// Those cases are refused here, by following the value back through the variables of one function.

import ts from "typescript";
import { leadsTo, memberOf, STALE, targetOf, within } from "./syntax.mjs";

const { SyntaxKind } = ts;
const COMPARISONS = ["===", "!==", "==", "!=", "<", "<=", ">", ">="];

export function findStaleCopies(state, body, complaints) {
  const waits = within(body, ts.isAwaitExpression);
  for (const change of within(body, (node) => writeOf(state, node))) {
    const { place, value, table, key, isPart } = writeOf(state, change);
    const isOld = (read) => waits.some((wait) => wait.pos >= read.end && wait.end <= change.end && leadsTo(wait, change));
    const isPlace = (node) => reads(state, node, place, new Set());
    const trace = (node, sourceOf, skipsKeys) => origins({ checker: state.checker, body, sourceOf, skipsKeys, seen: new Set() }, node);
    // The arrays of entries that the row's key comes from.
    const lists = key ? trace(key, (node) => isCollected(node, table) && node, () => false) : [];
    const sourceOf = (node) => (isPlace(node) || lists.includes(node) ? node : copyOf(state.checker, node, place));
    const originsOf = (node) => trace(node, sourceOf, (source) => lists.includes(source));
    const found = originsOf(value);
    if (found.length === 0 || !found.every(isOld)) continue;

    const fresh = within(body, (node) => node.end <= change.end && isPlace(node) && !isOld(node));
    // `if (this.count === old)` makes sure of the copy, and `if (this.status === "busy")` that nobody has stepped in.
    const isSure = (read) => {
      const test = ts.findAncestor(read, (node) => COMPARISONS.includes(node.operatorToken?.getText()));
      return [test?.left, test?.right].some((side) => side && (ts.isStringLiteral(side) || originsOf(side).some(isOld)));
    };
    const isWatched = !isPart && fresh.length === 0 && found.every(isPlace);
    if (isWatched || fresh.some(isSure)) continue;
    const isCopy = (node) => (ts.isIdentifier(node) || copyOf(state.checker, node, place)) && originsOf(node).length > 0;
    const [copy] = within(value, isCopy);
    if (copy) complaints.add(copy, `${STALE}, so \`${copy.getText()}\` is stale here: read \`${place}\` again`);
  }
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

/** The sources that a value is made from. What is awaited is a new value, and the key of an entry says nothing of its value. */
function origins(search, node) {
  const { checker, body, sourceOf, skipsKeys, seen } = search;
  if (seen.has(node) || ts.isAwaitExpression(node) || ts.isTypeNode(node)) return [];
  seen.add(node);
  const source = sourceOf(node);
  if (source) return [source];
  const follow = (parts) => parts.filter(Boolean).flatMap((part) => origins(search, part));
  if (ts.isBindingElement(node)) {
    const isKey = ts.isArrayBindingPattern(node.parent) && node.parent.elements[0] === node;
    return follow([node.parent.parent]).filter((source) => !(isKey && skipsKeys(source)));
  }
  if (ts.isVariableDeclaration(node)) return follow([node.initializer, ts.isForOfStatement(node.parent.parent) && node.parent.parent.expression]);
  if (!ts.isIdentifier(node)) {
    const parts = [];
    ts.forEachChild(node, (part) => void parts.push(part));
    return follow(parts);
  }
  const symbol = ts.isShorthandPropertyAssignment(node.parent) ? checker.getShorthandAssignmentValueSymbol(node.parent) : checker.getSymbolAtLocation(node);
  const declaration = symbol?.valueDeclaration;
  if (!declaration || !(ts.isVariableDeclaration(declaration) || ts.isBindingElement(declaration))) return [];
  if (!ts.findAncestor(declaration, (outer) => outer === body)) return [];
  const isAssigned = (it) => it.end <= node.pos && it.right && targetOf(it) && checker.getSymbolAtLocation(it.left) === symbol;
  return follow([declaration, ...within(body, isAssigned).map((it) => it.right)]);
}
