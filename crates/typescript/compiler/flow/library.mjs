// Calls of code that is not the app's: tables, the rest of the SDK, the language's own functions, and packages.
//
// Each takes the walk, and a call: its `node`, the method's `name`, the value of its `self`, and those of its `given` arguments.

import { assume } from "./expressions.mjs";
import { REACTIONS } from "./source.mjs";
import { ADDED, ANY, computedFrom, get, input, listOf, named, opaque, reach, stepBy, Thing, tupleOf, unite } from "./things.mjs";

const LISTS = /^(Readonly|Weak)?(Array|Set|Map)$|Iterator|^Generator$/;
/** Methods of lists that give one of the items, some of the items, or only what their callback gives. */
const PICKS = ["find", "findLast", "at", "pop", "shift"];
const KEEPS = ["filter", "slice", "sort", "toSorted", "reverse", "toReversed", "splice", "take", "drop", "toArray", "values", "concat"];
const ADDS = ["push", "unshift", "splice", "add", "fill", "next"];
/** The language's other functions that change what they are given. */
const CHANGES = /^(set.*|define.*|call|apply|bind|register)$/;

export function callTable(walk, table, { node, name, given: [key = [], value = []] }) {
  const { copies } = walk;
  if (["get", "take"].includes(name)) return copies.read(table, stepBy(key));
  if (name === "has") return [new Thing({ askedAbout: copies.touch(table, stepBy(key)), askedOf: table, isComputed: true })];
  if (name === "delete") copies.touch(table, stepBy(key));
  if (name === "set") {
    const [keyNode, valueNode] = node.arguments, text = `${node.expression.expression?.getText()}.get(${keyNode?.getText()})`;
    copies.store({ root: table, path: [stepBy(key)] }, value, { ...walk.site(valueNode ?? node, text), isRow: true });
  }
  if (name === "keys") return listOf(input(`key of ${table}`));
  if (name === "entries") return [new Thing({ pull: () => rowOf(copies, table) })];
  return name === "values" ? [new Thing({ pull: () => get(rowOf(copies, table), named(1)) })] : [];
}

/** A scan's next entry. */
export function rowOf(copies, table) {
  const key = input(`key of ${table}`);
  return tupleOf(key, copies.read(table, stepBy(key)));
}

/** The SDK keeps nothing that it is given, and a reply is a new value. */
export function callSdk(walk, call) {
  if (REACTIONS.includes(call.name)) return react(walk, call);
  if (call.name === "ensure") {
    walk.copies.branchOn(call.given[0]);
    assume(walk, call.node.arguments[0], true);
  }
  const given = call.given.flatMap((value) => walk.contents(value));
  return call.name === "Failure" ? [opaque(given)] : input(`call at ${call.node.pos}`);
}

/** A promise is taken for what it will hold. */
function react(walk, { node, name, self, given }) {
  return walk.beside(() => {
    walk.wait();
    return unite(call(walk, node, given.flat(), [unite(self, walk.thrown)]), name === "then" && given[0]?.some((thing) => thing.code) ? [] : self);
  });
}

function call(walk, node, functions, given) {
  return walk.callAll(functions.filter((thing) => thing.code || thing.isOpaque), { node, self: [], given });
}

export function callLanguage(walk, asked) {
  const { node, name, self, given } = asked, [first = []] = given, receiver = node.expression?.expression;
  if (REACTIONS.includes(name)) return react(walk, asked);
  if (receiver && LISTS.test(walk.source.typeNameOf(receiver) ?? "")) return callList(walk, asked, /Map$/.test(walk.source.typeNameOf(receiver)));
  const functions = self.filter((thing) => thing.code);
  if (["call", "apply"].includes(name) && ["push", "unshift"].includes(receiver?.name?.text)) {
    for (const { place } of listsOfState(walk, first)) walk.copies.add(place, listOf([], given.slice(1)), walk.site(node, node.arguments[0].getText()));
  }
  if (name === "call" && functions.length > 0) return walk.callAll(functions, { node, self: first, given: given.slice(1) });
  if (name === "bind" && functions.length > 0 && given.length === 1) return functions.map(({ code }) => new Thing({ code: { self: first, ...code } }));

  const items = () => get(walk.contents(first), ANY);
  switch (receiver ? `${receiver.getText()}.${name}` : name) {
    case "Object.freeze": case "Promise.resolve": case "Promise.all":
      return first;
    case "Promise.race": case "Promise.any":
      return items();
    case "Promise.reject":
      return walk.throw(first);
    case "Map": case "WeakMap": case "Set": case "WeakSet": case "Array.from":
      return given.length > 1 ? listOf(call(walk, node, given[1], [items(), []])) : listOf([], [walk.contents(first)]);
    case "Object.keys":
      return walk.contents(first) && listOf(input(`key at ${node.pos}`));
    case "Object.values":
      return listOf(items());
    case "Object.entries":
      return listOf(tupleOf(input(`key at ${node.pos}`), items()));
    case "Reflect.set": case "Reflect.defineProperty": case "Object.defineProperty":
      walk.put(first, stepBy(given[1] ?? []), name === "set" ? given[2] ?? [] : [opaque(given[2] ?? [])], node, node.arguments[0].getText());
      return first;
    case "Object.assign":
      if (node.arguments[0]?.properties) return [new Thing({ bases: given.map((it) => walk.contents(it)) })];
      for (const [step, value] of given.slice(1).flatMap((it) => membersOf(walk.contents(it)))) walk.put(first, step, value, node, node.arguments[0].getText());
      return first;
  }
  if (CHANGES.test(name) || !walk.source.isPrimitive(node)) return callOpaque(walk, asked, opaque([]), CHANGES.test(name));
  const all = [self, ...given].map((value) => walk.contents(value));
  return unite(walk.mix(node, ...all, call(walk, node, given.flat(), [all.flat()])), given.length === 0 ? input(`call at ${node.pos}`) : []);
}

/** What a value would give if it were spread. A name that is not known is `ANY`. */
function membersOf(value) {
  return value.flatMap((thing) => (thing.place || thing.isOpaque ? [[ANY, get([thing], ANY)]] : [...membersOf(thing.bases.flat()), ...thing.members]));
}

/** A `Map` is taken for a list of pairs. */
function callList(walk, asked, isMap) {
  const { node, name, self, given } = asked;
  if (self.some((thing) => thing.pull) && /Iterator/.test(walk.source.typeNameOf(node) ?? "")) {
    return [new Thing({ pull: () => get(callList(walk, { ...asked, self: listOf(get(self, ANY)) }, isMap), ANY) })];
  }
  const entries = get(self, ANY), [keys, items] = isMap ? [0, 1].map((index) => get(entries, named(index))) : [[], entries];
  const isReduce = name.startsWith("reduce"), isAdd = ADDS.includes(name) || name === "set";
  const callbacks = isAdd ? [] : (given[0] ?? []).filter((thing) => thing.code);
  let results = isReduce ? given[1] ?? items : [];
  walk.repeat(() => {
    const second = isMap ? keys : /sort/i.test(name) ? items : [];
    results = unite(results, call(walk, node, callbacks, isReduce ? [results, items, [], self] : [items, second, self]));
    walk.learn(node, results);
  }, callbacks.length > 0);

  self.forEach((thing) => (thing.isShuffled = true));
  if (["push", "unshift", "splice"].includes(name)) refill(walk, asked);
  if (name === "fill") walk.put(self, ANY, given[0], node, node.expression.expression.getText());
  else if (isAdd) walk.put(self, ADDED, isMap ? tupleOf(...given) : given.flat(), node, node.expression.expression.getText());
  if (isMap && ["get", "keys", "values"].includes(name)) return name === "get" ? items : listOf(name === "keys" ? keys : items);
  if (PICKS.includes(name)) return items;
  if (name === "toSpliced") return listOf(given.slice(2).flat(), [walk.contents(self)]);
  if (["sort", "reverse", "set", "add", "fill"].includes(name)) return self;
  if (KEEPS.includes(name)) {
    const bases = [self, ...(name === "concat" ? given : [])].map((value) => walk.contents(value));
    return listOf(name === "concat" ? given.flat().filter((thing) => !thing.isList) : [], bases);
  }
  if (name === "entries") return listOf(isMap ? entries : tupleOf(input(`key at ${node.pos}`), items));
  if (isReduce) return results;
  if (name === "map" || name === "flatMap") return listOf(name === "map" ? results : unite(results, get(results, ANY)));
  const all = [walk.contents(self), ...given, results];
  const mixed = walk.copies.mix(...all, ...partsOf(self));
  return walk.source.isPrimitive(node) ? mixed : [opaque(name !== "with" && mixed.some((thing) => thing.compared) ? mixed : all.flat())];
}

export function listsOfState(walk, value) {
  return value.filter((thing) => walk.copies.isFresh(thing) && !thing.isComputed);
}

/** What is added to a list of the state replaces nothing, unless its items have been thrown away. */
function refill(walk, { node, name, self, given }) {
  const { copies } = walk, text = node.expression.expression.getText(), [from = [], count] = given;
  const isAll = (place) => count === undefined || node.arguments[1].getText() === "Infinity" || copies.isLengthOf(count, place);
  const clears = (place) => (from[0]?.constant === "0" || (node.arguments[0]?.getText().startsWith("-") && copies.isLengthOf(from, place))) && isAll(place);
  for (const { place } of listsOfState(walk, self)) {
    if (name === "splice" && walk.source.isForEffect(node) && clears(place)) copies.clear(place);
    copies.add(place, listOf(given.slice(name === "splice" ? 2 : 0).flat()), walk.site(node, text));
  }
}

/** What lists were put together from. */
function partsOf(value) {
  return value.flatMap((thing) => (thing.isList ? [...thing.bases, ...thing.members.map(([, held]) => held)] : []));
}

/**
 * Code that is not read may keep all that it is given in its `memory`, call any function that is there, and return any part.
 * If it `mayChange` them, it may also put any part in any object that it is given. But a package's function that is called for
 * its result keeps what it is given only there, or no date or decimal could be made after another.
 */
export function callOpaque(walk, { node, self, given, isForResult }, known, mayChange = !isForResult) {
  const memory = isForResult ? opaque([known]) : known;
  const operands = [self, ...given].map((value) => unite(value, walk.contents(value))), kept = computedFrom([memory]);
  walk.put([memory], ANY, operands.flat(), node);
  const things = reach([memory]), isLive = (thing) => thing.isActor || thing.pull;
  walk.put([memory], ANY, walk.contents(things.filter(isLive)), node);
  if (mayChange) things.filter((thing) => !thing.place?.read && !thing.code && !thing.memories?.has(memory)).forEach((thing) => {
    (thing.memories ??= new Set()).add(memory);
    if (!thing.isComputed && !thing.isActor) thing.members.push([ANY, [memory]]);
  });
  const functions = things.filter((thing) => thing.code);
  const callEach = () => walk.guess(functions, { node, self: operands.flat(), given: Array(4).fill([memory]) });
  const mayWait = functions.length > 0 && things.includes(walk.packages) && walk.source.typeNameOf(node) === "Promise";
  const results = unite(callEach(), mayWait ? walk.beside(() => walk.wait() ?? callEach()) : []);
  walk.put([memory], ANY, results, node);
  const mixed = walk.copies.mix(kept, ...operands, ...partsOf(operands.flat()), results);
  if (walk.source.isPrimitive(node)) return mixed;
  // Its result is computed from a fresh read, if that has made every copy count for nothing.
  return mixed.some((thing) => thing.compared) ? [opaque(unite(mixed, functions))] : [memory];
}
