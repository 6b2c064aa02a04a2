// A write whose value comes from what was in the same place before an await.
//
// That throws at run time, unless the handler has read the place again: nothing there can tell whether such a read was
// used. So those cases are refused here. Each handler is walked as it would run (`flow/`), and code that cannot be read is
// taken to keep all that it is given and to hand it out anywhere.

import ts from "typescript";
import { FRESH, Moment, UNWATCHED, VOUCHED, WATCHED } from "./flow/moment.mjs";
import { ADDED, allow, ANY, comparison, computedFrom, differ, get, isId, listOf, mayBeSame, named, overlaps, reach, spend, Thing, tokenOf, TooLong, unite } from "./flow/things.mjs";
import { Walk } from "./flow/walk.mjs";
import { STALE, within } from "./syntax.mjs";

/** About two seconds' worth. */
const WORK_MAX = 30_000_000;
/** An object may hold itself. */
const MEMBER_DEPTH_MAX = 4;
const TOO_LONG = "this handler has too many ways through it to be checked for stale copies: move a part into a method that it calls by a message";

const nameOf = ({ root, path }) => [root, ...path.map((step) => step.tokens), ""].join(" ");
const isPrivate = (step) => step.name?.startsWith("#");
const hasAccessor = (thing, step) => !thing.place && !thing.isActor && !thing.code && !thing.pull && get([thing], step).some((it) => it.code && ts.isAccessor(it.code.node));
const readsIn = (value) => reach(value).flatMap((thing) => thing.place?.read?.id ?? []);
/** Whether a key is made from a loop's item or a counter. After the first round, only a literal is still a plain number in a path or a tuple. */
const varies = ({ name, tokens, parts }) => name === undefined && tokens.some((token) => token.includes("/*/") || (/^=\d+\/$/.test(token) && !parts?.includes(token.slice(1, -1))));
/** Whether a clearing has thrown away what came to a place since any of these reads. */
const drops = (place, reads) => ({ name, old }) => nameOf(place).startsWith(name) && old.some((id) => reads?.includes(id) ?? true);

/** A value's own objects and inputs, and those that were spread into them. */
function sourcesOf(value) {
  const found = new Set(value);
  for (const thing of found) thing.bases.flat().forEach((base) => found.add(base));
  return [...found].filter((thing) => !thing.isComputed && !thing.place?.read);
}

/** The objects in a value that have accessors, and what their `#` members hold. Freezing stops neither a setter nor a change to those. */
function privateIn(value) {
  const found = new Set(value), heldBy = (thing) => (thing.place || thing.isOpaque ? [] : [...thing.members.flatMap(([, held]) => held), ...(thing.isList ? thing.bases.flat() : [])]);
  for (const thing of found) heldBy(thing).forEach((it) => found.add(it));
  spend(found.size);
  const owners = [...found].filter((thing) => hasAccessor(thing, ANY)), held = owners.flatMap((thing) => thing.members.flatMap(([step, value]) => (isPrivate(step) ? value : [])));
  return { owners, held: reach(held).filter((thing) => !thing.isComputed) };
}

export function findStaleCopies(source, actor, complaints) {
  const handlers = actor.methods.filter(({ use }) => use === "writes" || use === "creates");
  const constructors = actor.node.members.filter((it) => (ts.isConstructorDeclaration(it) && it.body) || ts.isPropertyDeclaration(it));
  const makers = constructors.some((it) => source.mayWait(it)) ? [{ node: actor.node }] : [];
  for (const { node, use, name } of [...handlers.filter((it) => source.mayWait(it.node)), ...makers]) {
    // What a constructor has begun goes on with the bare object, which nothing watches.
    const unwatched = use === "writes" ? [] : [...actor.fields, ...actor.description.tables.map((table) => table.name)];
    const isWalked = (isCoarse) => {
      allow(isCoarse ? 4 * WORK_MAX : WORK_MAX);
      try {
        const copies = new Copies(complaints, unwatched);
        new Walk(source, actor, copies, isCoarse).handle(node, use !== "writes");
        if (use === "writes" && copies.rewritten.size > 0) actor.description.methods.find((it) => it.name === name).rewrites = [...copies.rewritten];
        if (use === "writes" && copies.maybeRewritten.size > 0) actor.description.methods.find((it) => it.name === name).mayRewrite = [...copies.maybeRewritten];
        return true;
      } catch (error) {
        if (error instanceof TooLong) return false;
        throw error;
      }
    };
    if (!isWalked(false) && !isWalked(true)) complaints.add(node, TOO_LONG);
  }
}

/** Keeps the age of what one handler has read, and judges its writes. */
class Copies {
  /** The point that the walk has reached. */
  now = new Moment();
  /** Each field or table that was read, in order, and after how many waits. */
  history = [];
  /** While this is set, the walk repeats what it has already judged. */
  isRepeat = false;
  /** Each write so far: its `place`, the `sources` of its value, and after how many `waits`. */
  stores = [];
  /** The fields and tables to which the handler writes a value of its own, and after a wait the same again. They are watched at run time as if it had read them. */
  rewritten = new Set();
  /** The same where a loop makes the keys, so that only a run can tell whether one comes again. */
  maybeRewritten = new Set();
  /** The fields and tables that work which runs beside this may read while it waits. */
  #readBeside;
  /** Whether the latest condition asked more of the present state than whether a list has items, as `if (this.day !== today)` does. */
  #isByRule = false;
  #complaints;

  constructor(complaints, unwatched) {
    this.#complaints = complaints;
    this.#readBeside = new Set(unwatched);
  }

  /** What a read of a field, or of a table's row, gives. */
  read(root, row) {
    const cleared = this.now?.cleared.filter(({ name }) => name.startsWith(`${root} `)) ?? [];
    const isAfterSame = (it) => it.cleared.length === cleared.length && it.cleared.every((each) => cleared.includes(each));
    const isAlike = ([it, age]) => age === FRESH && it.root === root && `${it.row?.tokens}` === `${row?.tokens}` && isAfterSame(it);
    const [read] = [...(this.now?.ages ?? [])].find(isAlike) ?? [{ id: Symbol(), root, row, cleared }];
    this.touch(root, row);
    this.now?.ages.set(read, FRESH);
    return [Thing.at({ root, read, path: row ? [row] : [] })];
  }

  /** Anything that has the check at run time take a field, or some row of a table, as seen. Gives the reads that it no longer watches. */
  touch(root, row) {
    const isTouched = ([read, age]) => age === WATCHED && read.root === root && !(row && differ(row, read.row));
    const reads = [...(this.now?.ages ?? [])].filter(isTouched).map(([read]) => read);
    this.history.push({ root, waits: this.now?.waits });
    reads.forEach((read) => this.now.ages.set(read, UNWATCHED));
    return reads;
  }

  /** Takes what was read from this point of the history on, in a later crank than a moment's, as read during every wait to come. */
  readBeside(from, moment) {
    this.history.slice(from).forEach(({ root, waits }) => waits > moment.waits && this.#readBeside.add(root));
  }

  wait() {
    this.isRepeat = this.#isByRule = false;
    if (!this.now) return;
    this.now.waits++;
    this.now.empty = [];
    // A batch that is taken out and then waited for is not thrown away, though some way may seem to miss the wait.
    this.now.cleared.forEach((it) => (it.isDoubtful = true));
    this.now.cleared = [];
    this.now.tested = [];
    this.now.used = [];
    this.now.ages.forEach((age, read, ages) => ages.set(read, Math.max(age, this.#readBeside.has(read.root) ? UNWATCHED : WATCHED)));
  }

  /** What a loop must have seen of a value before it can stop going round. */
  factsOf(value) {
    return reach(value).flatMap((it) => (it.code ? it.code.node.pos : it.place?.read ? `${tokenOf(it.place)}${this.#age(it)}` : []));
  }

  /** A value that is computed from all of these. A copy counts for nothing beside a fresh read of the same place, as in `this.cash - before`. */
  mix(...operands) {
    const parts = operands.map(computedFrom), isOld = (thing) => this.#age(thing) > FRESH;
    const has = (part, test, { place }) => part.some((it) => test(it) && overlaps(it.place, place));
    const isCovered = (copy) => parts.some((part) => has(part, (it) => this.#age(it) === FRESH, copy) && !has(part, isOld, copy));
    return unite(unite(...parts).map((thing) => (isOld(thing) && isCovered(thing) ? comparison(thing) : thing)));
  }

  /** `this.status === "busy"` makes sure that nobody has stepped in. */
  compareWithText(value) {
    return computedFrom(value).flatMap((thing) => (this.#age(thing) === FRESH ? comparison(thing) : []));
  }

  /** A branch on a comparison with what is in a place now, such as `if (this.count === old)`, vouches for the copies of it. */
  branchOn(condition) {
    const roots = condition.flatMap((thing) => thing.askedOf ?? (this.isFresh(thing) ? thing.place.root : []));
    const isAboutItems = (thing) => ["0", "1"].includes(thing.constant) || (thing.place && thing.place.path.at(-1)?.name === "length");
    this.#isByRule = roots.length > 0 && !computedFrom(condition).every(isAboutItems);
    if (this.now) this.now.tested = unite(this.now.tested, roots);
    // `has` shows all that there is of a row which is absent, and leaves any other watched.
    condition.flatMap((thing) => thing.askedAbout ?? []).forEach((read) => this.now?.ages.set(read, WATCHED));
    for (const { compared } of condition.filter((thing) => thing.compared)) {
      const isSame = ({ root, row }) => root === compared.root && (!row || mayBeSame(row, compared.row));
      this.now?.ages.forEach((age, read, ages) => isSame(read) && ages.set(read, Math.min(age, VOUCHED)));
    }
  }

  /** After `if (!this.pending[id])`, a copy may be put back there, since it replaces nothing. */
  findEmpty(value) {
    const names = unite(value.filter((thing) => this.isFresh(thing) && !thing.isComputed).map(({ place }) => nameOf(place)));
    if (names.length === 1) this.now.empty = unite(this.now.empty, names);
    return names.length === 1;
  }

  /** After `this.list.length = 0`, what is added to that list takes the place of what it had. */
  clear(place, mayBegin = false) {
    const isDoubtful = mayBegin || this.#isByRule || !!this.now?.used.includes(nameOf(place));
    const name = nameOf(place), old = [...(this.now?.ages ?? [])].flatMap(([read, age]) => (age > FRESH && read.root === place.root ? read.id : []));
    const isKnown = (it) => it.name === name && it.isDoubtful === isDoubtful && old.every((id) => it.old.includes(id));
    if (old.length > 0 && !this.now.cleared.some(isKnown)) this.now.cleared = [...this.now.cleared, { name, old, isDoubtful }];
  }

  /** `if (isFull) { send(this.list); this.list = [] }` may lose nothing. */
  use(value) {
    const names = value.filter((thing) => this.isFresh(thing) && !thing.isComputed).map(({ place }) => nameOf(place));
    if (names.some((name) => !this.now.used.includes(name))) this.now.used = unite(this.now.used, names);
  }

  /** Judges what is added to a list of the state. */
  add(place, items, site) {
    if (!this.now?.cleared.length) return;
    if (this.now.cleared.some(drops(place, readsIn(items)))) this.write(place, items, { ...site, advice: `\`${site.text}\` may have been emptied, so keep what it held, or take that out with \`splice(0)\` and use it` });
    this.#restore(place, items);
  }

  /** Whether a value is made from nothing but the length that a list has now, or else from `others`. */
  isLengthOf(value, place, others = []) {
    const isLength = (thing) => this.isFresh(thing) && nameOf(thing.place) === nameOf({ ...place, path: [...place.path, named("length")] });
    const parts = computedFrom(value).filter((thing) => !["0", "1"].includes(thing.constant)), allowed = computedFrom(others);
    return parts.length > 0 && parts.every((thing) => isLength(thing) || (this.isFresh(thing) && allowed.some((it) => it.place && nameOf(it.place) === nameOf(thing.place))));
  }

  /** Judges a write of a field, a row or a member, and notes what it leaves there. */
  store(place, value, site) {
    this.write(place, value, site);
    if (!this.now) return;
    const { waits } = this.now, sources = sourcesOf(value);
    // A key that varies may be another in each round, but what an outer loop has made for its item is likely to go under that item's key.
    const isForSameKey = (it, thing) => !it.isOfEarlierRound || thing.round?.isOfLoop || !place.path.some(varies);
    spend(this.stores.length);
    for (const it of this.isRepeat ? [] : this.stores.filter((it) => it.waits < waits && overlaps(it.place, place))) {
      for (const thing of it.sources) if (sources.includes(thing)) (isForSameKey(it, thing) ? this.rewritten : this.maybeRewritten).add(place.root);
    }
    const wasEmpty = this.now.empty.some((name) => name.startsWith(nameOf(place)));
    const [held] = site.isRow || wasEmpty || this.#mayBegin(place) || value.length > 1 ? [] : value;
    if (!this.isRepeat && sources.length > 0) this.stores.push({ place, sources, waits, held, text: site.text, unfrozen: site.isRow ? undefined : privateIn(value) });
    if (!wasEmpty) this.#replace(place, value);
  }

  /** An object that has been put in a field is a part of the state until the next wait, and a change to it is lost after that. */
  changeStored(thing, step, value, site) {
    spend(this.stores.length);
    const isHidden = isPrivate(step) || (step.name !== undefined && hasAccessor(thing, step));
    const isUnfrozen = ({ unfrozen, waits }) => waits < this.now?.waits && (isHidden ? unfrozen?.owners : unfrozen?.held)?.includes(thing);
    const left = this.isRepeat ? undefined : this.stores.find(isUnfrozen);
    if (left) this.#complaints.add(site.node, `${STALE}, and this changes an object that was put in \`${left.text}\` before one: store a plain copy of it`);
    for (const { place, text } of this.stores.filter(({ held, waits }) => held === thing && waits === this.now?.waits)) {
      if (step === ADDED) this.add(place, listOf(value), { ...site, text });
      else this.write({ ...place, path: [...place.path, step] }, value, site);
    }
  }

  /** A loop's next round has another item, though the walk has one thing for all. */
  forgetItems(from) {
    const isOne = (thing) => (thing.place ? thing.place.path.every((step) => Number.isNaN(Number(step.name ?? 0))) : thing.round?.isOpen);
    this.stores.slice(from).forEach((store) => Object.assign(store, { sources: store.sources.filter(isOne), isOfEarlierRound: true }));
  }

  isFresh(thing) {
    return this.#age(thing) === FRESH;
  }

  isUnwatched(thing) {
    return this.#age(thing) === UNWATCHED;
  }

  /** `site` has the `node` that gives the value, the `text` that would read the place, and the `values` of the nodes. */
  write(place, value, { node, text, values, advice = `read \`${text}\` again, and use that or compare with it` }) {
    const copy = this.isRepeat || this.now?.empty.includes(nameOf(place)) ? undefined : this.#staleIn(value, { ...place, reads: readsIn(value) }, new Set());
    if (copy === undefined) return;
    const holds = (it) => ts.isIdentifier(it) && reach(values.get(it) ?? []).some((thing) => thing.place?.read === copy.place.read);
    const [name = node] = within(node, holds);
    const blamed = name.parent.expression === name && name.parent.name && values.get(name)?.some((it) => it.bases.length > 0 && !it.isList) ? name.parent : name;
    this.#complaints.add(blamed, `${STALE}, so \`${blamed.getText()}\` is stale here: ${advice}`);
  }

  /** Whether a thing was read from a place since the last wait, and before that was cleared. The place may name the `reads` to which that matters. */
  #isPresent(thing, place) {
    return this.isFresh(thing) && overlaps(thing.place, place) && !thing.place.read.cleared.some(drops(place, place.reads));
  }

  /** `if (!(id in this.groups)) this.groups[id] = []` throws nothing away. */
  #mayBegin(place) {
    return place.path.length > 0 && this.now.tested.includes(place.root);
  }

  /** A place is no longer cleared once it is given back what it had. */
  #restore(place, value) {
    if (reach(value).some((thing) => this.#isPresent(thing, place))) this.now.cleared = this.now.cleared.filter(({ name }) => name !== nameOf(place));
  }

  #replace(place, value) {
    if (!value.some((thing) => !thing.isComputed)) return;
    if (!reach(value).some((thing) => this.isFresh(thing) && overlaps(thing.place, place))) return this.clear(place, this.#mayBegin(place));
    this.#restore(place, value);
    if (value.length !== 1 || value[0].place || value[0].isList || place.path.length > MEMBER_DEPTH_MAX) return;
    for (const [step, held] of value[0].members) if (step.name !== undefined) this.#replace({ ...place, path: [...place.path, step] }, held);
  }

  #age(thing) {
    return thing.place?.read && this.now?.ages.get(thing.place.read);
  }

  /** The copy in a value that would take the place which it came from. */
  #staleIn(value, place, open) {
    for (const thing of value.filter((it) => !open.has(it))) {
      const found = this.#staleInThing(thing, place, open.add(thing));
      if (found) return found;
    }
  }

  #staleInThing(thing, place, open) {
    const isStale = (it) => this.isUnwatched(it) && !isId(it) && overlaps(it.place, place);
    // In `rows.get(id) ?? { .. }`, the object is there only if the row is not.
    if (thing.madeAt?.waits === this.now?.waits && thing.madeAt?.empty.some((name) => nameOf(place).startsWith(name))) return undefined;
    if (thing.isOpaque) return computedFrom([thing]).find(isStale);
    // To keep all of the old value in one member of the new one, as `previous`, overwrites nothing.
    if (thing.place && (thing.isComputed || thing.place.path.length >= place.path.length) && isStale(thing)) return thing;
    // What is added to the list as it is now, or spread before the object as it is now, replaces nothing either.
    const isRead = (it) => this.#isPresent(it, place);
    const isCurrent = (it) => isRead(it) || it.bases.some((base) => base.some(isCurrent)) || it.members.some(([step, held]) => step === ADDED && held.some((item) => isRead(item) && !item.isComputed));
    const current = thing.bases.findLastIndex((base) => base.some(isCurrent));
    const bases = thing.bases.filter((base, index) => index === current || current < 0 || (!thing.isList && index > current));
    const members = thing.members.filter(([step]) => !(step === ADDED || thing.isList) || !isCurrent(thing));
    const inMember = ([step, held]) => this.#staleIn(held, { ...place, path: [...place.path, thing.isList ? ADDED : step] }, new Set(open));
    return this.#staleIn(bases.flat(), place, open) ?? members.map(inMember).find(Boolean);
  }
}
