// What type-checks, but would lose a write or a message.
//
// These look only at the text, so they can be evaded. At run time, a write to an old object of the state throws, and an
// `@isolated` method cannot act on a stale value.

import ts from "typescript";
import { isOurs } from "./actors.mjs";
import { leadsTo, memberOf, STALE, targetOf, within } from "./syntax.mjs";

const { SyntaxKind } = ts;

const UNSENT = "a call does nothing by itself: `await` it, `.send()` it, or return its `.forward()`";
const ALL_UNSENT = "these calls do nothing by themselves: write `await Promise.all(..)`, or `.send()` each";

export function findMistakes(program, files, actors, complaints) {
  const checker = program.getTypeChecker();
  for (const statement of files.flatMap((file) => within(file, ts.isExpressionStatement, true))) {
    findDropped(checker, statement.expression, complaints);
  }
  for (const callback of files.flatMap((file) => within(file, ts.isFunctionLike, true))) {
    for (const result of ignoredResults(checker, callback)) findUnsent(checker, result, complaints);
  }
  for (const variable of files.flatMap((file) => within(file, ts.isVariableDeclaration, true))) {
    findUnused(checker, variable, complaints);
  }
  const marked = new Set(actors.flatMap((actor) => actor.methods.map((method) => method.node)));
  for (const call of files.flatMap((file) => within(file, ts.isCallExpression, true))) {
    findUnmarked(checker, call, marked, complaints);
    findUnsentByName(checker, call, complaints);
    findWaitingStep(checker, call, complaints);
  }
  const waiting = files.flatMap((file) => within(file, (it) => it.body && within(it.body, ts.isAwaitExpression).length > 0, true));
  for (const actor of actors) {
    const { node, fields, methods, description } = actor;
    const tables = new Set(description.tables.map((table) => table.name));
    // A function that is given the actor reaches the same state as `this` does.
    const isActor = (it) => checker.getApparentType(checker.getTypeAtLocation(it).getNonNullableType()).symbol?.valueDeclaration === node;
    const state = { checker, fields, tables, isActor };
    for (const { body } of waiting) {
      findStaleWrites(state, body, complaints);
      findStaleAliases(state, body, complaints);
      findStoredGetters(state, body, complaints);
    }
    const isEscrow = (it) => ts.isPropertyAccessExpression(it) && isOurs(checker.getSymbolAtLocation(it), "escrow");
    for (const use of description.splitAbove === undefined ? within(node, isEscrow, true) : []) {
      complaints.add(use, "this type has no escrow: mark its class `@actor({ split: true })`");
    }
    for (const view of methods.filter((method) => method.use === "reads")) {
      for (const write of within(view.node.body, (node) => memberOf(targetOf(node), isActor) !== undefined, true)) {
        complaints.add(write, "a view only reads, so this change would be lost: make it a `@method`");
      }
    }
  }
}

function findDropped(checker, expression, complaints) {
  if (ts.isAwaitExpression(expression) && isOurs(checker.getTypeAtLocation(expression).symbol, "Hold")) {
    complaints.add(expression, "this hold would stay for ever: keep it, and `commit` or `release` it");
  }
  if (ts.isCallExpression(expression) && checker.getTypeAtLocation(expression).symbol?.name === "Promise") {
    complaints.add(expression, "the next line would run before this has ended: `await` it, or say so with `void`");
  }
  findUnsent(checker, expression, complaints);
}

/** What a callback returns to a function that takes no result, such as `forEach`. */
function ignoredResults(checker, callback) {
  if (!ts.isArrowFunction(callback) && !ts.isFunctionExpression(callback)) return [];
  const [expected] = checker.getContextualType(callback)?.getNonNullableType().getCallSignatures() ?? [];
  // An `async` function awaits what it returns.
  const isAsync = ts.getCombinedModifierFlags(callback) & ts.ModifierFlags.Async;
  if (isAsync || !(expected?.getReturnType().flags & ts.TypeFlags.Void)) return [];
  return ts.isBlock(callback.body) ? within(callback.body, ts.isReturnStatement).flatMap((it) => it.expression ?? []) : [callback.body];
}

/** The same for a callback that is given by its name. */
function findUnsentByName(checker, call, complaints) {
  const resultOf = (type) => type?.getNonNullableType().getCallSignatures()[0]?.getReturnType();
  for (const callback of call.arguments.filter((it) => !ts.isFunctionLike(it))) {
    if (!isOurs(resultOf(checker.getTypeAtLocation(callback))?.getNonNullableType().symbol, "Call")) continue;
    if (resultOf(checker.getContextualType(callback))?.flags & ts.TypeFlags.Void) complaints.add(callback, UNSENT);
  }
}

/** The same for what is put in a variable, or pushed on an array, that nothing else uses. */
function findUnused(checker, { name, initializer, parent }, complaints) {
  const scope = ts.findAncestor(parent, ts.isBlock);
  if (!scope || !initializer || !ts.isIdentifier(name)) return;
  const uses = within(scope, (node) => ts.isIdentifier(node) && node !== name && node.text === name.text && !isMemberName(node), true);
  const pushes = uses.map((use) => use.parent.name?.text === "push" && use.parent.parent.arguments);
  if (!pushes.every(Boolean) || (uses.length > 0 && !ts.isArrayLiteralExpression(initializer))) return;
  if (uses.length === 0) findUnsent(checker, initializer, complaints);
  for (const pushed of pushes.flat()) {
    if (isOurs(checker.getTypeAtLocation(pushed).symbol, "Call")) complaints.add(pushed, ALL_UNSENT);
  }
}

function isMemberName(node) {
  return ts.isPropertyAccessExpression(node.parent) && node.parent.name === node;
}

/** Looks at an expression whose value is thrown away, for what acts only if it is used. */
function findUnsent(checker, expression, complaints) {
  const look = (...parts) => parts.forEach((part) => findUnsent(checker, part, complaints));
  if (ts.isVoidExpression(expression) || ts.isParenthesizedExpression(expression)) return look(expression.expression);
  if (ts.isConditionalExpression(expression)) return look(expression.whenTrue, expression.whenFalse);
  if (ts.isBinaryExpression(expression) && targetOf(expression) === undefined) return look(expression.left, expression.right);
  if (![ts.isCallExpression, ts.isAwaitExpression, ts.isArrayLiteralExpression].some((is) => is(expression))) return;
  // What `sort` or `splice` gives was there before.
  if (["sort", "reverse", "splice", "pop", "shift"].includes(expression.expression?.name?.text)) return;
  const type = checker.getTypeAtLocation(expression).getNonNullableType(), { symbol } = type;
  if (checker.isArrayType(type) && isOurs(checker.getTypeArguments(type)[0].symbol, "Call")) {
    complaints.add(expression, ALL_UNSENT);
  } else if (isOurs(symbol, "Call")) {
    complaints.add(expression, UNSENT);
  } else if (isOurs(symbol, "Forward")) {
    complaints.add(expression, "a forward does nothing until it is returned");
  } else if (isOurs(symbol, "Undone")) {
    complaints.add(expression, "`ctx.undone` does nothing until it is returned");
  }
}

/** What such a callback did after its first wait would have neither an undo nor a waiver. */
function findWaitingStep(checker, call, complaints) {
  const name = call.expression.name?.text;
  if (!["undoBy", "keepOnFailure"].includes(name) || !isOurs(checker.getSymbolAtLocation(call.expression), name)) return;
  const result = checker.getTypeAtLocation(call);
  if (checker.getAwaitedType(result) === result) return;
  complaints.add(call.expression, "this callback cannot wait: await before it or after it. Another actor registers its own undo, and the escrow has `applyUndoable`");
}

/** A reference's type has every method of its class, since a type cannot see marks. */
function findUnmarked(checker, call, marked, complaints) {
  if (!ts.isPropertyAccessExpression(call.expression)) return;
  if (!isOurs(checker.getTypeAtLocation(call.expression.expression).aliasSymbol, "Ref")) return;
  if (!marked.has(checker.getSymbolAtLocation(call.expression)?.declarations?.[0])) {
    complaints.add(call.expression, "no message can reach this method: mark it `@internal`, and its class `@actor`");
  }
}

/** `this.total += await ..` reads the total first, and `this.list.push(await ..)` the list. */
function findStaleWrites({ fields, tables, isActor }, body, complaints) {
  const changed = (node) => memberOf(targetOf(node) ?? (ts.isCallExpression(node) ? node.expression : undefined), isActor);
  const isState = (member) => fields.has(member?.name.text) || tables.has(member?.name.text);
  for (const change of within(body, (node) => isState(changed(node)))) {
    const waits = within(change, ts.isAwaitExpression);
    const isPlainTarget = (member) => change.left === member && change.operatorToken.kind === SyntaxKind.EqualsToken;
    const isStale = (member) =>
      memberOf(member, isActor) === member &&
      isState(member) &&
      !isPlainTarget(member) &&
      !(member === changed(change) && tables.has(member.name.text)) &&
      waits.some((wait) => member.end <= wait.pos) &&
      !waits.some((wait) => wait.pos <= member.pos && member.end <= wait.end);
    const [stale] = within(change, isStale);
    if (stale) {
      complaints.add(stale, `${STALE}, and \`${stale.getText()}\` is read before this one: await into a \`const\` first`);
    }
  }
}

/** An object whose getter would be stored. `sdk/runtime/freeze.ts` would refuse it at the next wait. */
function findStoredGetters({ checker, fields, isActor }, body, complaints) {
  const isField = (node) => fields.has(memberOf(node, isActor)?.name.text);
  const stored = (node) => (isField(targetOf(node)) ? node.right && [node.right] : ts.isCallExpression(node) && isField(node.expression) && [...node.arguments]);
  for (const value of within(body, stored, true).flatMap(stored)) {
    const declared = checker.getContextualType(value)?.getNonNullableType();
    const getter = checker.getTypeAtLocation(value).getProperties().find((it) => it.flags & ts.SymbolFlags.Accessor && declared?.getProperty(it.name));
    if (getter) complaints.add(value, `\`${getter.name}\` is a getter, so a change to it after an \`await\` would not be stored: put a plain copy of this object in the field`);
  }
}

/** A variable that holds an object of the state, and is used after an await. */
function findStaleAliases({ checker, fields, isActor }, body, complaints) {
  const isPicked = (node) => ts.isCallExpression(node) && ["find", "findLast", "at"].includes(node.expression.name?.text);
  const isOfState = (node) =>
    ts.isNonNullExpression(node) ? isOfState(node.expression) : fields.has(memberOf(isPicked(node) ? node.expression : node, isActor)?.name.text);
  const isObject = (type) => (type.isUnion() ? type.types.some(isObject) : (type.flags & ts.TypeFlags.Object) !== 0);
  const waits = within(body, ts.isAwaitExpression);
  const contains = (outer, inner) => outer.pos <= inner.pos && inner.end <= outer.end;

  for (const loop of within(body, ts.isForOfStatement)) {
    if (isOfState(loop.expression) && waits.some((wait) => contains(loop.statement, wait))) {
      complaints.add(loop.expression, `${STALE}: if this loop is meant to see it as it was, use \`[...${loop.expression.getText()}]\``);
    }
  }
  // The text of the part of the state that a variable is given, by itself or in a pattern, if it is given one.
  const sourceOf = (alias) => {
    if (ts.isVariableDeclaration(alias)) return alias.initializer && isOfState(alias.initializer) ? alias.initializer.getText() : undefined;
    if (!ts.isBindingElement(alias) || alias.dotDotDotToken) return undefined;
    const whole = alias.parent.parent, name = (alias.propertyName ?? alias.name).text;
    return whole.initializer && isActor(whole.initializer) && fields.has(name) ? `${whole.initializer.getText()}.${name}` : sourceOf(whole);
  };
  for (const alias of within(body, sourceOf)) {
    if (!ts.isIdentifier(alias.name) || !isObject(checker.getTypeAtLocation(alias.name))) continue;
    const symbol = checker.getSymbolAtLocation(alias.name);
    const inOneLoop = (use, wait) =>
      ts.findAncestor(use, (node) => ts.isIterationStatement(node, false) && contains(node, wait) && !contains(node, alias));
    const uses = within(body, (node) => ts.isIdentifier(node) && node !== alias.name && checker.getSymbolAtLocation(node) === symbol, true);
    // One that is given a new value may have read the state again. If not, its old object is frozen.
    if (uses.some((use) => targetOf(use.parent) === use)) continue;
    const isLate = (use) => waits.some((wait) => wait.pos >= alias.end && ((wait.end <= use.pos && leadsTo(wait, use)) || inOneLoop(use, wait)));
    const late = uses.find(isLate);
    if (late) {
      const source = sourceOf(alias);
      complaints.add(late, `${STALE}, so \`${late.text}\` is stale here: read \`${source}\` again, or keep a copy of what you need`);
    }
  }
}
