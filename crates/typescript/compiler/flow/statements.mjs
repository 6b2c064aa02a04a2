// The walk through each kind of statement.

import ts from "typescript";
import { within } from "../syntax.mjs";
import { assignTo, assume, awaited, evaluate, stepOf } from "./expressions.mjs";
import { callOpaque, listsOfState } from "./library.mjs";
import { Moment } from "./moment.mjs";
import { ANY, get, input, listOf, named, opaque, Thing, unite } from "./things.mjs";

const DROPS = ["pop", "shift", "splice"];

/** Runs a statement, or the expression that is a function's body. */
export function run(walk, node) {
  const { copies } = walk, { frame } = walk.scope;
  if (node === undefined || !copies.now) return;
  if (ts.isBlock(node)) return walk.inBlock(() => runAll(walk, node.statements));
  if (ts.isExpressionStatement(node)) evaluate(walk, node.expression);
  else if (ts.isVariableStatement(node)) declareAll(walk, node.declarationList);
  else if (ts.isClassDeclaration(node)) walk.scope.variables.set(node, { first: walk.codeOf(node) });
  else if (ts.isIfStatement(node)) {
    const arm = (statement, truth) => () => {
      assume(walk, node.expression, truth);
      run(walk, statement);
    };
    branch(walk, evaluate(walk, node.expression), arm(node.thenStatement, true), arm(node.elseStatement, false));
  } else if (ts.isIterationStatement(node, false)) walk.inBlock(() => loop(walk, node));
  else if (ts.isSwitchStatement(node)) walk.inBlock(() => choose(walk, node));
  else if (ts.isTryStatement(node)) attempt(walk, node);
  else if (ts.isBreakOrContinueStatement(node)) leave(walk, targetOf(node));
  else if (ts.isLabeledStatement(node)) {
    run(walk, node.statement);
    arrive(walk, node);
  } else if (ts.isThrowStatement(node)) {
    walk.throw(evaluate(walk, node.expression));
    walk.mayThrow();
    copies.now = undefined;
  } else if (ts.isReturnStatement(node) || node === frame.node?.body) {
    const result = ts.isReturnStatement(node) ? node.expression : node;
    // An `async` function awaits a promise that it returns.
    const isAwaited = result && frame.isAsync && ["Promise", "Call"].includes(walk.source.typeNameOf(result));
    const value = isAwaited ? awaited(walk, result) : evaluate(walk, result);
    copies.now?.assigned.set(frame.result, value);
    leave(walk, frame.node);
  }
  walk.mayThrow();
}

function runAll(walk, statements) {
  for (const node of statements.filter((it) => ts.isFunctionDeclaration(it) && it.body)) walk.scope.variables.set(node, { first: walk.codeOf(node) });
  statements.forEach((statement) => run(walk, statement));
}

function declareAll(walk, { declarations }) {
  declarations.forEach((it) => bind(walk, it, evaluate(walk, it.initializer)));
}

/** Gives a value to a variable, a parameter or a pattern, and returns it. */
export function bind(walk, declaration, given) {
  const { name, initializer } = declaration;
  const value = initializer && !ts.isVariableDeclaration(declaration) ? unite(given, evaluate(walk, initializer)) : given;
  if (ts.isIdentifier(name)) walk.declare(declaration, value);
  const isList = ts.isArrayBindingPattern(name), whole = isList ? itemsOf(walk, value, name) : value;
  name.elements?.forEach((element, index) => {
    if (ts.isOmittedExpression(element)) return;
    if (element.dotDotDotToken) return bind(walk, element, isList ? listOf([], [whole]) : [new Thing({ bases: [walk.contents(whole)] })]);
    bind(walk, element, walk.member(whole, isList ? named(index) : stepOf(walk, element.propertyName ?? element.name), element));
  });
  return value;
}

/** A value as a list. One of the app's own classes may yield anything that it holds. */
export function itemsOf(walk, value, node) {
  const isOwn = (thing) => !thing.isList && !thing.pull && !thing.place && !thing.isOpaque && !thing.isComputed;
  const own = value.filter(isOwn), iterators = own.length > 0 ? unite(own, get(own, ANY).filter((thing) => thing.code?.node.name?.expression)) : [];
  const items = own.length > 0 ? listOf(callOpaque(walk, { node, self: iterators, given: [] }, opaque([]), false)) : [];
  return unite(walk.contents(value.filter((thing) => !isOwn(thing))), items);
}

/** Takes one of two ways, and gives what either gives. */
export function branch(walk, condition, one, other) {
  const { copies } = walk;
  copies.branchOn(condition);
  const result = { first: [] };
  const ends = [[one, copies.now?.copy()], [other, copies.now]].map(([way, start]) => {
    copies.now = start;
    const value = way() ?? [];
    copies.now?.assigned.set(result, value);
    return copies.now;
  });
  copies.now = Moment.join(...ends);
  return copies.now?.take(result) ?? [];
}

function loop(walk, node) {
  const { initializer } = node, isEach = ts.isForOfStatement(node) || ts.isForInStatement(node);
  const all = isEach ? evaluate(walk, node.expression) : [];
  if (initializer && !isEach) ts.isVariableDeclarationList(initializer) ? declareAll(walk, initializer) : evaluate(walk, initializer);
  // A loop over a copy of a list has a round for each item.
  let bound = isEach && node.expression.elements?.length === 1 ? get(all.flatMap((thing) => thing.bases.flat()), named("length")) : [];
  const test = () => walk.copies.branchOn(isEach ? [] : (bound = evaluate(walk, node.condition ?? node.expression)));
  if (!ts.isDoStatement(node)) test();
  walk.repeat(() => walk.inBlock(() => {
    if (node.awaitModifier) walk.wait();
    if (isEach) {
      const item = ts.isForInStatement(node) ? input(`key at ${node.pos}`) : get(itemsOf(walk, all, node.expression), ANY);
      ts.isVariableDeclarationList(initializer) ? bind(walk, initializer.declarations[0], item) : assignTo(walk, initializer, () => item, node.expression);
    }
    run(walk, node.statement);
    arrive(walk, node.statement);
    evaluate(walk, node.incrementor);
    test();
  }));
  noteEmptied(walk, node, bound);
  // Only a `break` ends a loop that has no condition.
  if (!isEach && ["true", undefined].includes((node.condition ?? node.expression)?.getText())) walk.copies.now = undefined;
  arrive(walk, node);
}

/** A loop empties a list if it does nothing but drop items, and only the list's length bounds it. */
function noteEmptied(walk, node, bound) {
  const { copies, values } = walk, isDrop = (it) => it && ts.isCallExpression(it) && DROPS.includes(it.expression.name?.text);
  const statements = (node.statement.statements ?? [node.statement]).filter((it) => !ts.isEmptyStatement(it));
  if (!statements.every((it) => ts.isExpressionStatement(it) && isDrop(it.expression))) return;
  for (const drop of within(node, isDrop)) {
    const tested = drop.pos < node.statement.pos || drop.pos >= node.statement.end ? values.get(drop) : [];
    for (const { place } of listsOfState(walk, values.get(drop.expression.expression) ?? [])) {
      if (copies.isLengthOf(bound, place, tested)) copies.clear(place);
    }
  }
}

function choose(walk, node) {
  const { copies } = walk, value = evaluate(walk, node.expression), { clauses } = node.caseBlock;
  for (const { expression } of clauses.filter(ts.isCaseClause)) {
    copies.branchOn(walk.source.isLabel(expression) ? copies.compareWithText(value) : copies.mix(value, evaluate(walk, expression)));
  }
  const before = copies.now;
  copies.now = undefined;
  for (const clause of clauses) {
    copies.now = Moment.join(copies.now, before);
    runAll(walk, clause.statements);
  }
  if (!clauses.some(ts.isDefaultClause)) copies.now = Moment.join(copies.now, before);
  arrive(walk, node);
}

function attempt(walk, { tryBlock, catchClause, finallyBlock }) {
  const { copies } = walk, { frame } = walk.scope, { exits } = frame;
  frame.exits = new Map();
  const guarded = (work) => {
    walk.tries.push({ moment: copies.now?.copy() });
    work();
    return walk.tries.pop().moment;
  };
  const anyMoment = guarded(() => {
    const thrownAt = guarded(() => run(walk, tryBlock)), ended = copies.now;
    copies.now = thrownAt;
    walk.mayThrow();
    if (!catchClause) copies.now = undefined;
    else walk.inBlock(() => {
      if (catchClause.variableDeclaration) bind(walk, catchClause.variableDeclaration, unite(walk.thrown, input("failure")));
      run(walk, catchClause.block);
    });
    copies.now = Moment.join(ended, copies.now);
  });
  // The `finally` runs on the way of a `throw`, a `return` or a `break`, and then on the usual way.
  const ended = copies.now, jumps = frame.exits;
  frame.exits = exits;
  for (const [target, moment] of [[undefined, anyMoment], ...jumps]) {
    copies.now = moment;
    run(walk, finallyBlock);
    if (target) leave(walk, target);
    else walk.mayThrow();
  }
  copies.now = ended;
  run(walk, finallyBlock);
}

/** A `break` goes to the end of a statement, and a `continue` to the end of a loop's body. */
function targetOf(jump) {
  const isBreak = ts.isBreakStatement(jump);
  let target = ts.findAncestor(jump, (it) =>
    jump.label ? ts.isLabeledStatement(it) && it.label.text === jump.label.text : ts.isIterationStatement(it, false) || (isBreak && ts.isSwitchStatement(it)));
  while (!isBreak && ts.isLabeledStatement(target)) target = target.statement;
  return isBreak ? target : target.statement;
}

function leave(walk, target) {
  const { exits } = walk.scope.frame;
  walk.mayThrow();
  exits.set(target, Moment.join(exits.get(target), walk.copies.now));
  walk.copies.now = undefined;
}

function arrive(walk, target) {
  const { exits } = walk.scope.frame;
  walk.copies.now = Moment.join(walk.copies.now, exits.get(target));
  exits.delete(target);
}
