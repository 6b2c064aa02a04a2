// The value of each kind of expression. Any kind that is not named here is computed from all its parts.

import ts from "typescript";
import { targetOf } from "../syntax.mjs";
import { callOpaque } from "./library.mjs";
import { branch, itemsOf } from "./statements.mjs";
import { ADDED, ANY, computedFrom, constant, get, listOf, named, opaque, spend, stepBy, Thing, tupleOf, unite } from "./things.mjs";

const { SyntaxKind } = ts;
const WRAPPERS = [ts.isParenthesizedExpression, ts.isAssertionExpression, ts.isNonNullExpression, ts.isSatisfiesExpression, ts.isExpressionWithTypeArguments];
/** The members of a list that are no use of its items. */
const BLIND = ["length", "push", "unshift", "pop", "shift", "splice"];

const isMember = (node) => ts.isPropertyAccessExpression(node) || ts.isElementAccessExpression(node);
const bare = (node) => (WRAPPERS.some((is) => is(node)) ? bare(node.expression) : node);

export function evaluate(walk, wrapped) {
  if (wrapped === undefined || !walk.copies.now) return [];
  spend(50);
  const node = bare(wrapped), { frame } = walk.scope;
  if (ts.isLiteralExpression(node) || (ts.isTemplateLiteralToken(node) && node.text !== "")) return constant(node.text);
  if (ts.isIdentifier(node)) return walk.values.set(node, variable(walk, node)).get(node);
  if (node.kind === SyntaxKind.ThisKeyword || node.kind === SyntaxKind.SuperKeyword) return frame.self ?? [];
  if (isMember(node)) {
    const { value } = member(walk, node);
    if (!BLIND.includes(wrapped.parent.expression === wrapped && wrapped.parent.name?.text)) walk.copies.use(value);
    return walk.values.set(node, value).get(node);
  }
  if (ts.isCallExpression(node) || ts.isNewExpression(node) || ts.isTaggedTemplateExpression(node)) return walk.values.set(node, call(walk, node, {})).get(node);
  if (ts.isAwaitExpression(node)) return awaited(walk, node.expression);
  if (ts.isFunctionLike(node)) return walk.codeOf(node);
  if (ts.isClassExpression(node)) return walk.codeOf(node, walk.scope.variables.set(node, {}).get(node));
  if (ts.isObjectLiteralExpression(node) || ts.isArrayLiteralExpression(node)) {
    const { empty, waits } = walk.copies.now, [made] = node.elements ? array(walk, node) : object(walk, node);
    return [Object.assign(made, { madeAt: { empty, waits } })];
  }
  if (ts.isYieldExpression(node)) {
    const value = evaluate(walk, node.expression);
    frame.yields = unite(frame.yields, node.asteriskToken ? get(itemsOf(walk, value, node), ANY) : value);
    // Whoever pulls the next item may wait first.
    walk.wait();
    return [];
  }
  if (ts.isConditionalExpression(node)) {
    const condition = evaluate(walk, node.condition);
    const arm = (it, truth) => () => (assume(walk, node.condition, truth) ? fallback(walk, condition, evaluate(walk, it)) : evaluate(walk, it));
    return decided(walk, node, condition, branch(walk, condition, arm(node.whenTrue, true), arm(node.whenFalse, false)));
  }
  if (targetOf(node)) return assignment(walk, node);
  if (ts.isBinaryExpression(node)) return binary(walk, node, evaluate(walk, node.left), node.operatorToken.getText());
  const parts = [];
  ts.forEachChild(node, (part) => void (ts.isTypeNode(part) || parts.push(evaluate(walk, part))));
  return walk.mix(node, ...parts);
}

/** `old ? 0 : 1` is as much a copy as `!old` is. */
function decided(walk, node, condition, value) {
  return walk.source.isPrimitive(node) ? unite(value, walk.copies.mix(condition, value).filter((thing) => !thing.compared)) : value;
}

/** In `this.sums[id] ?? old`, the copy takes only a place that is empty. That is no comparison of the two. */
function fallback(walk, tested, value) {
  const own = new Set([tested, value].flatMap(computedFrom)), mixed = walk.copies.mix(tested, value);
  const kept = mixed.filter((thing) => !thing.compared || own.has(thing));
  return kept.length < mixed.length ? kept : value;
}

function binary(walk, node, left, operator) {
  const { copies } = walk, right = () => evaluate(walk, node.right);
  if (operator === ",") return right();
  if (["&&", "||", "??"].includes(operator)) {
    const other = () => {
      assume(walk, node.left, operator === "&&");
      return operator !== "&&" || walk.source.isPrimitive(node.right) ? fallback(walk, left, right()) : right();
    };
    return branch(walk, left, other, () => left);
  }
  const other = right(), mixed = walk.mix(node, left, other);
  if (operator === "in") walk.values.set(node, get(other.filter((thing) => thing.place), stepBy(left)));
  const isText = /^[=!]==?$/.test(operator) && [node.left, node.right].some((side) => walk.source.isLabel(side));
  return isText ? unite(mixed, copies.compareWithText(mixed)) : mixed;
}

/** Notes the places that are empty if a condition, which has just been evaluated, has this truth. Says whether there are any. */
export function assume(walk, wrapped, truth) {
  const node = bare(wrapped), operator = node.operatorToken?.getText();
  if (node.operator === SyntaxKind.ExclamationToken) return assume(walk, node.operand, !truth);
  if (operator === (truth ? "&&" : "||")) return [node.left, node.right].filter((side) => assume(walk, side, truth)).length > 0;
  if (/^[=!]==?$/.test(operator)) return ["undefined", "null"].includes(node.right.getText()) && truth === operator.startsWith("=") && assume(walk, node.left, false);
  // A flag that is false says nothing of what is around it.
  return !truth && (operator === "in" || !walk.source.isFlag(node)) && walk.copies.findEmpty(walk.values.get(node) ?? []);
}

/** To await one of the app's own `async` functions is to run it, with whatever waits it has. */
export function awaited(walk, wrapped) {
  const node = bare(wrapped), asked = { isAwaited: true };
  const value = ts.isCallExpression(node) && walk.copies.now ? call(walk, node, asked) : evaluate(walk, node);
  const thenables = value.filter((thing) => !thing.place && get([thing], named("then")).some((it) => it.code));
  if (!asked.hasWaited) walk.wait();
  return thenables.length === 0 ? value : callOpaque(walk, { node, self: value, given: [get(thenables, named("then"))] }, opaque([]));
}

function variable(walk, name) {
  const declaration = walk.source.declarationOf(name), owner = walk.source.ownerOf(declaration);
  if (name.text === "arguments") return listOf(walk.scope.frame.given.flat());
  if (owner === "package" || name.text === "globalThis") return [walk.packages];
  if (owner !== "app" || ts.isSourceFile(declaration)) return [];
  if (ts.isFunctionExpression(declaration)) return walk.codeOf(declaration);
  const value = walk.copies.now.valueOf(walk.variableOf(declaration));
  return walk.isCoarse && walk.source.isShared(declaration) ? unite(value, [walk.packages]) : value;
}

/** The step that a member's name takes. */
export function stepOf(walk, name) {
  return ts.isComputedPropertyName(name) ? stepBy(evaluate(walk, name.expression)) : named(name.text);
}

function locate(walk, node) {
  const self = evaluate(walk, node.expression), key = node.name ? [] : evaluate(walk, node.argumentExpression);
  return { self, key, step: node.name ? named(node.name.text) : stepBy(key) };
}

function member(walk, node, { self, key, step } = locate(walk, node)) {
  const { source } = walk, declared = node.name && source.declarationOf(node.name);
  // What another file or a namespace exports is a variable, and `super` skips the class's own methods.
  const isExport = declared && source.ownerOf(declared) === "app" && (ts.isVariableDeclaration(declared) || ts.isFunctionDeclaration(declared) || ts.isClassDeclaration(declared));
  if (isExport) return { self: [], value: variable(walk, node.name) };
  if (node.expression.kind === SyntaxKind.SuperKeyword && declared?.body && !ts.isAccessor(declared)) return { self, value: walk.codeOf(declared) };
  const value = walk.member(self, step, node);
  // `NEXT[old]` is a copy too.
  return { self, value: self.some((thing) => thing.place?.read) || key.length === 0 ? value : decided(walk, node, computedFrom(key).filter((it) => it.place?.read), value) };
}

function call(walk, node, asked) {
  const target = bare(node.expression ?? node.tag);
  const { self, value: callee } = isMember(target) ? member(walk, target) : { self: [], value: evaluate(walk, target) };
  const given = [], rest = [];
  for (const argument of node.arguments ?? (node.template ? [node.template, ...(node.template.templateSpans ?? []).map((it) => it.expression)] : [])) {
    const isSpread = ts.isSpreadElement(argument);
    given.push(isSpread ? get(itemsOf(walk, evaluate(walk, argument.expression), argument.expression), ANY) : evaluate(walk, argument));
    // After a spread, an argument may be in any later place.
    if (isSpread || rest.length > 0) rest.push(...given.at(-1));
  }
  if (!walk.copies.now) return [];
  if (target.kind === SyntaxKind.SuperKeyword) return walk.scope.frame.callBase?.(given) ?? [];
  return walk.call(callee, Object.assign(asked, { node, name: (target.name ?? target).text ?? "", self, given, rest }));
}

function object(walk, { properties }) {
  const made = new Thing({ round: walk.round });
  for (const property of properties) {
    if (ts.isSpreadAssignment(property)) {
      made.bases.push(walk.contents(evaluate(walk, property.expression)));
      made.overrides.clear();
    } else {
      const step = stepOf(walk, property.name);
      made.members.push([step, property.body ? walk.codeOf(property) : evaluate(walk, property.initializer ?? property.name)]);
      if (step.name !== undefined) made.overrides.add(step.name);
    }
  }
  return [made];
}

function array(walk, { elements }) {
  if (!elements.some(ts.isSpreadElement)) return tupleOf(...elements.map((it) => evaluate(walk, it)));
  const [made] = listOf([]);
  for (const element of elements) {
    if (ts.isSpreadElement(element)) made.bases.push(itemsOf(walk, evaluate(walk, element.expression), element.expression));
    else made.members.push([ADDED, evaluate(walk, element)]);
  }
  return [made];
}

function assignment(walk, node) {
  const operator = node.operatorToken?.getText().slice(0, -1);
  // A counter is no one constant once it has been stepped, whichever it began as.
  const stepped = (old) => walk.copies.mix(old, constant("1"), constant("0"));
  const give = (old) => (operator === "" ? evaluate(walk, node.right) : operator ? binary(walk, node, old(), operator) : stepped(old()));
  return assignTo(walk, targetOf(node), give, node.right ?? node);
}

/** Assigns what `give` makes, which may ask for what was there. */
export function assignTo(walk, wrapped, give, node) {
  const target = bare(wrapped), location = isMember(target) && locate(walk, target);
  const value = give(() => (location ? member(walk, target, location).value : evaluate(walk, target)));
  const part = (it, held) => assignTo(walk, it, () => held, node);
  if (location) walk.put(location.self, location.step, value, node, target.getText(), true);
  else if (ts.isIdentifier(target)) walk.assign(walk.source.declarationOf(target), value, target);
  else if (ts.isSpreadElement(target)) part(target.expression, listOf(value));
  else if (ts.isBinaryExpression(target)) part(target.left, unite(value, evaluate(walk, target.right)));
  else if (ts.isArrayLiteralExpression(target)) {
    target.elements.forEach((it, index) => part(it, get(itemsOf(walk, value, node), ts.isSpreadElement(it) ? ANY : named(index))));
  } else if (ts.isObjectLiteralExpression(target)) {
    target.properties.forEach((it) => (it.name ? part(it.initializer ?? it.name, walk.member(value, stepOf(walk, it.name), it)) : part(it.expression, value)));
  }
  return value;
}
