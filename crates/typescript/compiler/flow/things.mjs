// What the build knows of a handler's values. A value is a list of the things that it may be.
//
// Whatever was put in a thing can come out again, unless it is certain that an assignment has replaced it.

/** A longer path is cut off, and stands for all that is below it. */
const PATH_MAX = 8;

/**
 * A step leads to a member. It has a `name` if that is plain to see, and its `tokens` say what the key was made from.
 * The second is the step to what was appended to a list, and so replaced nothing.
 */
export const ANY = { tokens: [] };
export const ADDED = { tokens: [] };

export const named = (name) => ({ name: String(name), tokens: [`=${name}/`] });

/** The walk of one handler has taken more than it may. Work is counted, not timed, so that every machine says the same. */
export class TooLong extends Error {}

let workDone = 0, workMax = 0;

export const spent = () => workDone;

export function allow(work) {
  [workDone, workMax] = [0, work];
  shared.clear();
}

export function spend(work) {
  if ((workDone += work) > workMax) throw new TooLong();
}

export function unite(...values) {
  const all = new Set();
  for (const value of values) {
    spend(1 + value.length);
    for (const thing of value) all.add(thing);
  }
  return [...all];
}

/** What is computed from one place is one thing, or values would grow with every operator. */
const shared = new Map();

function once(owner, name, parts) {
  const all = shared.get(owner) ?? shared.set(owner, new Map()).get(owner);
  return all.get(name) ?? all.set(name, new Thing({ ...parts, isComputed: true })).get(name);
}

export class Thing {
  /**
   * Where it came from: a `root` and a `path` of steps. The root is a constant, an input, or a field or a table, and then
   * the place has the `read` that gave it.
   */
  place = undefined;
  /** Whether it was computed from what is in its place, and is not that itself. */
  isComputed = false;
  /** For what was computed from a copy and from what has taken its place, the read that gave the copy. */
  compared = undefined;
  /** For the answer of a table's `has`, the reads that it may have left unwatched, and the table. */
  askedAbout = undefined;
  askedOf = undefined;
  /** Pairs of a step and a value. */
  members = [];
  /** What was spread into it, and the names that were given after that. */
  bases = [];
  overrides = new Set();
  /** A list's members keep their numbers only until one of its methods is called. */
  isList = false;
  isShuffled = false;
  /** Whether it comes from code that is not read, so that each of its members may be anything that is in it. */
  isOpaque = false;
  /** For a function or a class, its `node`, its `scope` and its `self`. */
  code = undefined;
  /** Gives the members that it has by its class. */
  inherited = undefined;
  /** For an iterator that reads only as it is pulled, gives an item. */
  pull = undefined;
  /** The text of a literal, the name of a table, and whether it is the handler's `this`. */
  constant = undefined;
  table = undefined;
  isActor = false;
  /** For an object of the app's, the round of the walk that made it. */
  round = undefined;
  /** For a literal, the places that were `empty` when it was made, and after how many `waits`. */
  madeAt = undefined;
  #variables = new Map();
  #children = new Map();
  #computed = undefined;

  constructor(parts) {
    Object.assign(this, parts);
  }

  /** All that is at one depth below a root shares its members, since two keys may be equal. */
  static at(place, levels = []) {
    return new Thing({ place, levels, members: (levels[place.path.length] ??= []) });
  }

  get computed() {
    return this.isComputed ? this : (this.#computed ??= once(this.place.read, `${tokenOf(this.place)} ${this.place.path.map((step) => step.tokens)}`, { place: this.place }));
  }

  /** Has a member be kept as a variable is, so that an assignment to it holds only on the ways that pass that. */
  variableFor(step, valueOf) {
    if (!this.#variables.has(step.name)) {
      const isIt = ([{ name }]) => name === step.name, variable = { first: unite(...this.members.filter(isIt).map(([, held]) => held)) };
      this.members = [...this.members.filter((member) => !isIt(member)), Object.defineProperty([step], 1, { get: () => valueOf(variable) })];
      this.#variables.set(step.name, variable);
    }
    return this.#variables.get(step.name);
  }

  /** The same, as another read would have given it. */
  from(read) {
    return new Thing({ ...this, place: { ...this.place, read } });
  }

  /** The same with each thing in it changed, or itself if that changes none. */
  with(change) {
    let isChanged = false;
    const changed = (value) => {
      const made = value.map(change);
      isChanged ||= made.some((thing, index) => thing !== value[index]);
      return made;
    };
    spend(this.members.length);
    const [members, bases] = [this.members.map(([step, held]) => [step, changed(held)]), this.bases.map(changed)];
    return isChanged ? new Thing({ ...this, members, bases, round: undefined }) : this;
  }

  child(step) {
    const { place, levels } = this, id = `${step.name} ${step.tokens}`;
    if (this.isComputed || place.path.length === PATH_MAX) return this.computed;
    if (!this.#children.has(id)) this.#children.set(id, Thing.at({ ...place, path: [...place.path, step] }, levels));
    return this.#children.get(id);
  }
}

export const input = (root) => [Thing.at({ root, path: [] })];
export const listOf = (items, bases = []) => [new Thing({ isList: true, isShuffled: true, members: [[ADDED, items]], bases })];
export const tupleOf = (...items) => [new Thing({ isList: true, members: items.map((item, index) => [named(index), item]) })];
export const comparison = ({ place }) => once(place.read, "compared", { compared: place.read });
export const constant = (text) => [once("constants", text, { constant: text, place: { root: `=${text}`, path: [] } })];
export const opaque = (value) => new Thing({ isOpaque: true, members: [[ANY, value]] });

/** What a member of a value may be. */
export function get(value, step, seen = new Set()) {
  return unite(...value.map((thing) => {
    if (seen.has(thing)) return [];
    seen.add(thing);
    if (thing.isOpaque) return [thing];
    if (thing.pull && step.name === undefined) return thing.pull();
    if (thing.isList && step.name === "length") return computedFrom([thing]);
    const isIndex = thing.isList && !Number.isNaN(Number(step.name));
    if (thing.isList && step.name !== undefined && !isIndex) return thing.members.flatMap(([{ name }, held]) => (name === step.name ? held : []));
    const wanted = isIndex && thing.isShuffled ? ANY : step;
    const own = thing.members.flatMap(([{ name }, held]) => (name === undefined || wanted.name === undefined || name === wanted.name ? held : []));
    const spread = thing.overrides.has(step.name) ? [] : get(thing.bases.flat(), wanted, seen);
    return [...own, ...spread, ...(thing.place ? [thing.child(step)] : []), ...(thing.inherited?.(step) ?? [])];
  }));
}

/** A value's things, and all that is in them at any depth. */
export function reach(value) {
  const found = new Set(value);
  for (const thing of found) {
    const members = thing.levels?.slice(thing.place.path.length).flat() ?? thing.members;
    for (const held of [...members.map(([, held]) => held), ...thing.bases]) {
      spend(1 + held.length);
      for (const inner of held) found.add(inner);
    }
  }
  return [...found];
}

/** A number or a text that is made from any part of a value. */
export function computedFrom(value) {
  return unite(reach(value).flatMap((thing) => (thing.place ? thing.computed : thing.isComputed ? thing : [])));
}

export function tokenOf({ root, path }) {
  return `${root}/${path.map((step) => `${step.name ?? "*"}/`).join("")}`;
}

/** Whether it is the member that names its object, which nobody changes. */
export const isId = ({ place, isComputed }) => !isComputed && place?.path.at(-1)?.name === "id";

/** The step that a computed key takes. */
export function stepBy(key) {
  const [only] = key;
  if (key.length === 1 && only.constant !== undefined) return named(only.constant);
  // `set(order.id, order)` writes the row that was read.
  if (only && key.every((thing) => isId(thing) && thing.place.read?.row && thing.place.path.length === 2)) return only.place.path[0];
  const parts = key.length === 1 && only.isList && !only.isShuffled ? only.members.map(([, part]) => (part.length === 1 ? part[0].constant : undefined)) : [];
  return { parts, tokens: unite(reach(key).flatMap((thing) => (thing.place ? tokenOf(thing.place) : []))) };
}

/** Whether two keys are certainly not the same, by the constants in them. */
export function differ(one, other) {
  const [these, those] = [one, other].map((step) => step.parts ?? [step.name]);
  return these.some((part, index) => part !== undefined && part !== (those[index] ?? part));
}

/** Two keys are taken for the same if one is made from all that the other is made from. */
export function mayBeSame(one, other) {
  const covers = (some, all) => all.tokens.every((token) => some.tokens.some((it) => it.startsWith(token) || token.startsWith(it)));
  return covers(one, other) || covers(other, one);
}

/** Whether one place may be the other, or a part of it. */
export function overlaps(one, other) {
  return one.root === other.root && one.path.every((step, index) => index >= other.path.length || mayBeSame(step, other.path[index]));
}
