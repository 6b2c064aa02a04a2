// A write whose value comes from what was in the same place before an await.
//
// That throws at run time, unless the handler has read the place again: nothing there can tell whether such a read was
// used. So those cases are refused here. Each handler is walked as it would run (`flow/`), and code that cannot be read is
// taken to keep all that it is given and to hand it out anywhere.

import ts from "typescript";
import { FRESH, Moment, UNWATCHED, VOUCHED, WATCHED } from "./flow/moment.mjs";
import { ADDED, allow, comparison, computedFrom, differ, isId, mayBeSame, overlaps, reach, Thing, tokenOf, TooLong, unite } from "./flow/things.mjs";
import { Walk } from "./flow/walk.mjs";
import { STALE, within } from "./syntax.mjs";

/** About two seconds' worth. */
const WORK_MAX = 30_000_000;
const TOO_LONG = "this handler has too many ways through it to be checked for stale copies: move a part into a method that it calls by a message";

const nameOf = ({ root, path }) => [root, ...path.map((step) => step.tokens)].join(" ");

export function findStaleCopies(source, actor, complaints) {
  const handlers = actor.methods.filter(({ use }) => use === "writes" || use === "creates");
  const constructors = actor.node.members.filter((it) => (ts.isConstructorDeclaration(it) && it.body) || ts.isPropertyDeclaration(it));
  const makers = constructors.some((it) => source.mayWait(it)) ? [{ node: actor.node }] : [];
  for (const { node, use } of [...handlers.filter((it) => source.mayWait(it.node)), ...makers]) {
    // What a constructor has begun goes on with the bare object, which nothing watches.
    const unwatched = use === "writes" ? [] : [...actor.fields, ...actor.description.tables.map((table) => table.name)];
    const isWalked = (isCoarse) => {
      allow(isCoarse ? 4 * WORK_MAX : WORK_MAX);
      try {
        new Walk(source, actor, new Copies(complaints, unwatched), isCoarse).handle(node, use !== "writes");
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
  /** The fields and tables that work which runs beside this may read while it waits. */
  #readBeside;
  #complaints;

  constructor(complaints, unwatched) {
    this.#complaints = complaints;
    this.#readBeside = new Set(unwatched);
  }

  /** What a read of a field, or of a table's row, gives. */
  read(root, row) {
    const isAlike = ([it, age]) => age === FRESH && it.root === root && `${it.row?.tokens}` === `${row?.tokens}`;
    const [read] = [...(this.now?.ages ?? [])].find(isAlike) ?? [{ root, row }];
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
    this.isRepeat = false;
    if (!this.now) return;
    this.now.waits++;
    this.now.empty = [];
    this.now.cleared = [];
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
  clear(place) {
    if (this.now) this.now.cleared = unite(this.now.cleared, [nameOf(place)]);
  }

  isCleared(place) {
    return this.now?.cleared.includes(nameOf(place));
  }

  isFresh(thing) {
    return this.#age(thing) === FRESH;
  }

  isUnwatched(thing) {
    return this.#age(thing) === UNWATCHED;
  }

  /** `site` has the `node` that gives the value, the `text` that would read the place, and the `values` of the nodes. */
  write(place, value, { node, text, values }) {
    const copy = this.isRepeat || this.now?.empty.includes(nameOf(place)) ? undefined : this.#staleIn(value, place, new Set());
    if (copy === undefined) return;
    const holds = (it) => ts.isIdentifier(it) && reach(values.get(it) ?? []).some((thing) => thing.place?.read === copy.place.read);
    const [name = node] = within(node, holds);
    const blamed = name.parent.expression === name && name.parent.name && values.get(name)?.some((it) => it.bases.length > 0 && !it.isList) ? name.parent : name;
    this.#complaints.add(blamed, `${STALE}, so \`${blamed.getText()}\` is stale here: read \`${text}\` again, and use that or compare with it`);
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
    if (thing.isOpaque) return computedFrom([thing]).find(isStale);
    // To keep all of the old value in one member of the new one, as `previous`, overwrites nothing.
    if (thing.place && (thing.isComputed || thing.place.path.length >= place.path.length) && isStale(thing)) return thing;
    // What is added to the list as it is now, or spread before the object as it is now, replaces nothing either.
    const isRead = (it) => this.isFresh(it) && overlaps(it.place, place);
    const isCurrent = (it) => isRead(it) || it.bases.some((base) => base.some(isCurrent)) || it.members.some(([step, held]) => step === ADDED && held.some((item) => isRead(item) && !item.isComputed));
    const current = thing.bases.findLastIndex((base) => base.some(isCurrent));
    const bases = thing.bases.filter((base, index) => index === current || current < 0 || (!thing.isList && index > current));
    const members = thing.members.filter(([step]) => !(step === ADDED || thing.isList) || !isCurrent(thing));
    const inMember = ([step, held]) => this.#staleIn(held, { ...place, path: [...place.path, thing.isList ? ADDED : step] }, new Set(open));
    return this.#staleIn(bases.flat(), place, open) ?? members.map(inMember).find(Boolean);
  }
}
