// What holds at one point of a handler, on all the ways that lead there.

import { spend, unite } from "./things.mjs";

/**
 * A read is fresh until the task waits. It is then watched at run time, until its field or table is read again. A comparison
 * with that new read vouches for it, until the next wait.
 */
export const FRESH = 0, VOUCHED = 1, WATCHED = 2, UNWATCHED = 3;

/** What lies deeper in a variable stays with its read, and so may seem older than it is. */
const CARRIED_DEPTH_MAX = 3;

export class Moment {
  /** The age of each read that may have been made, the value of each variable that has been assigned, and how often the task may have waited. */
  constructor(ages = new Map(), assigned = new Map(), waits = 0, empty = [], cleared = [], tested = [], used = []) {
    /** The names of the places that have been found empty since the last wait. */
    this.empty = empty;
    /**
     * The places whose contents may have been thrown away since then. Each has its `name`, the ids of the reads that were `old` by then,
     * and `isDoubtful` if it counts only where all ways have cleared that place.
     */
    this.cleared = cleared;
    /** The fields and tables that a condition has looked at since then. */
    this.tested = tested;
    /** The names of the places whose contents may have been used since then. */
    this.used = used;
    this.waits = waits;
    this.ages = ages;
    this.assigned = assigned;
  }

  copy() {
    spend(this.ages.size + this.assigned.size);
    return new Moment(new Map(this.ages), new Map(this.assigned), this.waits, this.empty, this.cleared, this.tested, this.used);
  }

  valueOf(variable) {
    const own = this.assigned.get(variable) ?? variable.first;
    return variable.fromBeside ? unite(own, variable.fromBeside) : own;
  }

  /** Where two ways meet. A point that is never reached has no moment. */
  static join(one, other) {
    if (!one || !other) return (one ?? other)?.copy();
    const joined = one.copy();
    joined.waits = Math.max(one.waits, other.waits);
    joined.empty = one.empty.filter((name) => other.empty.includes(name));
    const isInBoth = ({ name }) => [one, other].every(({ cleared }) => cleared.some((it) => it.name === name));
    joined.cleared = unite(one.cleared, other.cleared).filter((it) => !it.isDoubtful || isInBoth(it));
    joined.tested = unite(one.tested, other.tested);
    joined.used = unite(one.used, other.used);
    other.ages.forEach((age, read) => joined.ages.set(read, Math.max(age, one.ages.get(read) ?? FRESH)));
    for (const variable of unite([...one.assigned.keys()], [...other.assigned.keys()])) {
      const [these, those] = [one.valueOf(variable), other.valueOf(variable)];
      joined.assigned.set(variable, these === those ? these : unite(one.#carry(these, those, joined), other.#carry(those, these, joined)));
    }
    return joined;
  }

  /** After `if (..) { await ..; row = table.get(id) }`, the first row is left only where it is fresh. So it becomes a read of its own. */
  #carry(value, others, joined) {
    if ([...this.ages].every(([read, age]) => age === joined.ages.get(read))) return value;
    const reads = new Map(), isOlderThere = ({ place }) => place?.read && this.ages.get(place.read) < joined.ages.get(place.read);
    const renew = (read) => {
      if (!reads.has(read)) joined.ages.set(reads.set(read, { ...read }).get(read), this.ages.get(read));
      return reads.get(read);
    };
    const carry = (thing, depth) => {
      const isPlain = !thing.isOpaque && !thing.code && depth < CARRIED_DEPTH_MAX;
      return thing.place ? (isOlderThere(thing) ? thing.from(renew(thing.place.read)) : thing) : isPlain ? thing.with((it) => carry(it, depth + 1)) : thing;
    };
    const kept = new Set(others);
    return value.map((thing) => (kept.has(thing) ? thing : carry(thing, 0)));
  }

  /** Gives the value of a variable that is used no more. */
  take(variable) {
    const value = this.valueOf(variable);
    this.assigned.delete(variable);
    return value;
  }
}
