// Finding the state, and the awaits, in the text of a function.

import ts from "typescript";

const { SyntaxKind } = ts;

export const STALE = "other deliveries or callees may change the state during an `await`";

/** The nodes under one that pass a test; those in nested functions only if asked for. */
export function within(root, test, entersFunctions = false) {
  const found = [];
  const visit = (node) => {
    if (test(node)) found.push(node);
    if (entersFunctions || node === root || !ts.isFunctionLike(node)) ts.forEachChild(node, visit);
  };
  visit(root);
  return found;
}

/** For `this.a.b[c]`, the node `this.a`. */
export function memberOf(node, isActor) {
  if (node === undefined) return undefined;
  if (ts.isPropertyAccessExpression(node) && isActor(node.expression)) return node;
  const steps = [ts.isPropertyAccessExpression, ts.isElementAccessExpression, ts.isNonNullExpression, ts.isParenthesizedExpression];
  return steps.some((is) => is(node)) ? memberOf(node.expression, isActor) : undefined;
}

/** What an assignment or an increment writes to. */
export function targetOf(node) {
  if (ts.isBinaryExpression(node)) {
    const { kind } = node.operatorToken;
    return kind >= SyntaxKind.FirstAssignment && kind <= SyntaxKind.LastAssignment ? node.left : undefined;
  }
  const isStep = ts.isPrefixUnaryExpression(node) || ts.isPostfixUnaryExpression(node);
  return isStep && [SyntaxKind.PlusPlusToken, SyntaxKind.MinusMinusToken].includes(node.operator) ? node.operand : undefined;
}

/** Whether a later node may run after a wait. It cannot if they are in two arms of an `if`, or if the wait's arm returns. */
export function leadsTo(wait, later) {
  const contains = (outer) => outer !== undefined && outer.pos <= later.pos && later.end <= outer.end;
  const leaves = (node) => node !== undefined && (ts.isReturnStatement(node) || ts.isThrowStatement(node));
  if (ts.findAncestor(wait, ts.isTryStatement)) return true;
  for (let node = wait; !contains(node); node = node.parent) {
    if (leaves(node) || (ts.isBlock(node) && leaves(node.statements.at(-1)) && within(node, ts.isBreakOrContinueStatement).length === 0)) return false;
    if (node.parent.thenStatement === node && contains(node.parent.elseStatement)) return false;
  }
  return true;
}

/** A text with further ones at these places. None may break a line, so that every line stays where it was. */
export function withInsertions(text, insertions) {
  for (const [place, added] of insertions.toSorted(([one], [other]) => other - one)) text = text.slice(0, place) + added + text.slice(place);
  return text;
}
