// Where a value comes from: through variables, objects and arrays, and in and out of the app's own functions.
//
// A search runs in a list of frames. The first is the function that uses the value, and each later one has called the
// one before it, or has given it away as a callback. A frame's `at` is the place that it has reached.

import ts from "typescript";
import { isOurs } from "./actors.mjs";
import { leadsTo, targetOf, within } from "./syntax.mjs";

const { SyntaxKind } = ts;
/** How many callers are followed from one function, and how many lists of them are tried. */
const FRAMES_MAX = 6;
const STACKS_MAX = 200;
const ADDS = ["push", "unshift", "splice", "set", "add", "fill"];

export const ownerOf = (node) => ts.findAncestor(node.parent, ts.isFunctionLike);

/** The app's function that a call runs, if that is plain to see. A message to an actor runs none here. */
export function calleeOf(checker, call) {
  const declared = checker.getResolvedSignature(call)?.declaration;
  return declared?.body && !declared.getSourceFile().fileName.match(/\/(\.crankworks|node_modules)\//) ? declared : undefined;
}

/** For each function, the calls of it. */
export function findCalls(checker, files) {
  const calls = new Map();
  for (const call of files.flatMap((file) => within(file, ts.isCallExpression, true))) {
    const callee = calleeOf(checker, call);
    if (callee) calls.set(callee, [...(calls.get(callee) ?? []), call]);
  }
  return calls;
}

/** Each list of frames that may lead to a node. */
export function stacksTo(calls, at) {
  const stacks = [];
  const grow = (frames) => {
    const { owner } = frames.at(-1), isGiven = ts.isCallExpression(owner.parent) && owner.parent.expression !== owner;
    const sites = (isGiven ? [owner] : calls.get(owner) ?? []).filter((site) => ownerOf(site) && frames.every((it) => it.at !== site));
    if (stacks.length === STACKS_MAX) return;
    if (sites.length === 0 || frames.length === FRAMES_MAX) return void stacks.push(frames);
    sites.forEach((site) => grow([...frames, { owner: ownerOf(site), at: site }]));
  };
  if (ownerOf(at)) grow([{ owner: ownerOf(at), at }]);
  return stacks;
}

/** At how many places the task may wait between a node of some frame and the place that the first frame has reached. */
export function waitsAfter(frames, level, node) {
  // In `await this.save(..)`, the wait comes after the call.
  const isBefore = (wait, at) => wait.end <= at.end && !(wait.pos < at.pos && wait.end === at.end) && leadsTo(wait, at);
  const waits = ({ owner, at }, from) => within(owner.body, ts.isAwaitExpression).filter((wait) => wait.pos >= from && isBefore(wait, at)).length;
  const isReaction = ({ owner }) => ["then", "catch", "finally"].includes(owner.parent.expression?.name?.text);
  return frames.slice(0, level).reduce((sum, frame) => sum + Number(isReaction(frame)) + waits(frame, 0), waits(frames[level], node.end));
}

/** The same place, as the text of a frame's caller would spell it. A variable of the frame's own has no such spelling. */
export function asCallerSpells(text, frames, level) {
  const { owner } = frames[level], given = frames[level + 1].at.arguments ?? [];
  const locals = within(owner.body, (it) => ts.isVariableDeclaration(it) || ts.isBindingElement(it)).map((it) => it.name.text);
  return text.replace(/(?<![.\w$"'])[A-Za-z_$][\w$]*/g, (word) => {
    const place = owner.parameters.findIndex((it) => it.name.text === word);
    return place >= 0 ? given[place]?.getText() ?? "?" : locals.includes(word) ? "?" : word;
  });
}

/**
 * The sources that a value is made from, each with the number of waits since, and whether it lies in another
 * function. A reply is a new value, and the key of an entry says nothing of its value. `path` names the member that is wanted.
 */
export function origins(search, node, level = 0, path = []) {
  const { checker, frames, place, sourceOf, seen } = search;
  if (!node || ts.isTypeNode(node) || seen.get(node)?.has(`${level} ${path[0]}`)) return [];
  seen.set(node, (seen.get(node) ?? new Set()).add(`${level} ${path[0]}`));
  const follow = (parts, wanted = path, from = level) => parts.flatMap((part) => origins(search, part, from, wanted));

  if (ts.isAwaitExpression(node)) return ts.isCallExpression(node.expression) ? returned(search, node.expression, level, path) ?? [] : [];
  if (ts.isCallExpression(node) && isOurs(checker.getTypeAtLocation(node).symbol, "Call")) return [];
  const source = sourceOf(node, place(level));
  if (source) return [{ source, waits: waitsAfter(frames, level, source), isFar: level > 0 }];
  if (ts.isCallExpression(node) && calleeOf(checker, node)) return returned(search, node, level, path) ?? follow(node.arguments, []);
  if (ts.isPropertyAccessExpression(node)) return follow([node.expression], [node.name.text, ...path]);
  if (ts.isObjectLiteralExpression(node) && path.length > 0) {
    const isNamed = (member) => member.name !== undefined && !ts.isComputedPropertyName(member.name);
    const members = node.properties.filter((member) => !isNamed(member) || member.name.text === path[0]);
    return members.flatMap((member) => follow([member.initializer ?? member.expression ?? member.name], member.name ? path.slice(1) : path));
  }
  if (ts.isBindingElement(node)) {
    const isKey = ts.isArrayBindingPattern(node.parent) && node.parent.elements[0] === node;
    const name = ts.isObjectBindingPattern(node.parent) && !node.dotDotDotToken ? [(node.propertyName ?? node.name).text, ...path] : [];
    return follow([node.parent.parent], name).filter(({ source }) => !(isKey && search.skipsKeys(source)));
  }
  if (ts.isVariableDeclaration(node)) {
    const loop = node.parent.parent;
    return [...follow([ts.isFunctionLike(node.initializer ?? node) ? undefined : node.initializer]), ...follow([ts.isForOfStatement(loop) && loop.expression], [])];
  }
  if (ts.isParameter(node)) {
    const site = frames[level].owner === node.parent ? frames[level + 1]?.at : undefined;
    if (site === undefined) return [];
    // A callback is given what its receiver holds, as in `forEach`. A promise holds a reply.
    if (site === node.parent) return follow([["then", "catch"].includes(site.parent.expression.name?.text) ? undefined : site.parent.expression.expression], [], level + 1);
    const place = node.parent.parameters.indexOf(node);
    return follow(site.arguments.slice(place, node.dotDotDotToken ? undefined : place + 1), path, level + 1);
  }
  if (ts.isIdentifier(node)) return held(search, node, level, path);
  const parts = [];
  ts.forEachChild(node, (part) => void parts.push(part));
  return follow(parts, []);
}

/** The origins of all that has been put in a variable, or in a part of it. */
function held(search, name, level, path) {
  const { checker, frames } = search;
  const symbolOf = (it) => (ts.isShorthandPropertyAssignment(it.parent) ? checker.getShorthandAssignmentValueSymbol(it.parent) : checker.getSymbolAtLocation(it));
  const symbol = symbolOf(name), declaration = symbol?.valueDeclaration;
  if (!declaration || ![ts.isVariableDeclaration, ts.isBindingElement, ts.isParameter].some((is) => is(declaration))) return [];
  const owner = ownerOf(declaration), home = frames.findIndex((frame, at) => at >= level && frame.owner === owner);
  // One of a callback that is part of the value, as in `map`, counts as its function's.
  const isInner = home < 0 && ts.findAncestor(declaration, (outer) => outer === frames[level].owner);
  if (home < 0 && !isInner) return [];
  const isOfIt = (it) => it !== undefined && (ts.isIdentifier(it) ? symbolOf(it) === symbol : (ts.isPropertyAccessExpression(it) || ts.isElementAccessExpression(it)) && isOfIt(it.expression));
  const from = isInner ? level : home, until = from === level ? name.pos : frames[from].at.pos;
  const put = (it) => {
    if (it.end > until) return [];
    if (ts.isCallExpression(it)) {
      const adds = ADDS.includes(it.expression.name?.text) && isOfIt(it.expression.expression);
      const assigns = it.expression.getText() === "Object.assign" && isOfIt(it.arguments[0]);
      return adds || assigns ? it.arguments.slice(assigns || it.expression.name.text === "set" ? 1 : 0).map((value) => [value, assigns ? path : []]) : [];
    }
    if (!it.right || !isOfIt(targetOf(it))) return [];
    const isOther = it.left.name && ts.isIdentifier(it.left.expression) && path.length > 0 && it.left.name.text !== path[0];
    return isOther ? [] : [[it.right, ts.isIdentifier(it.left) ? path : []]];
  };
  const values = within(owner.body, (it) => it.kind === SyntaxKind.BinaryExpression || ts.isCallExpression(it), true).flatMap(put);
  return [[declaration, path], ...values].flatMap(([value, wanted]) => origins(search, value, from, wanted));
}

/** The origins of what one of the app's functions returns, or nothing if the call is not followed. */
function returned(search, call, level, path) {
  const { checker, frames } = search, owner = calleeOf(checker, call);
  if (!owner || frames.length > 2 * FRAMES_MAX || frames.some((frame) => frame.owner === owner)) return undefined;
  const results = ts.isBlock(owner.body) ? within(owner.body, ts.isReturnStatement).flatMap((it) => it.expression ?? []) : [owner.body];
  return results.flatMap((at) => {
    const inner = [{ owner, at }, { owner: frames[level].owner, at: call }, ...frames.slice(level + 1)];
    const outer = search.place(level), spelt = owner.parameters.reduce((text, it, place) => respell(text, call.arguments[place], it.name), outer);
    const place = (depth) => (depth === 0 ? spelt : search.place(level + depth - 1));
    const found = origins({ ...search, frames: inner, place, seen: new Map() }, at, 0, path);
    const isFar = within(owner.body, ts.isAwaitExpression).length > 0 || level > 0;
    return found.map((it) => ({ ...it, waits: it.waits + waitsAfter(frames, level, call), isFar }));
  });
}

/** A place's text, with a parameter for the argument that is given to it. */
function respell(text, argument, parameter) {
  if (!argument || !ts.isIdentifier(parameter)) return text;
  const given = argument.getText();
  return text.startsWith(`${given}.`) ? parameter.text + text.slice(given.length) : text.replace(`(${given})`, `(${parameter.text})`).replace(`[${given}]`, `[${parameter.text}]`);
}
