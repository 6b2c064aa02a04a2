// What holds at one point of a handler, on all the ways that lead there.

import { unite } from "./things.mjs";

/** A read is fresh until the task waits. It is then watched at run time, until its field or table is read again. */
export const FRESH = 0, WATCHED = 1, UNWATCHED = 2;

export class Moment {
  /** The age of each read that may have been made, the value of each variable that has been assigned, and how often the task may have waited. */
  constructor(ages = new Map(), assigned = new Map(), waits = 0) {
    this.waits = waits;
    this.ages = ages;
    this.assigned = assigned;
  }

  copy() {
    return new Moment(new Map(this.ages), new Map(this.assigned), this.waits);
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
    other.ages.forEach((age, read) => joined.ages.set(read, Math.max(age, one.ages.get(read) ?? FRESH)));
    for (const variable of unite([...one.assigned.keys()], [...other.assigned.keys()])) {
      const [these, those] = [one.valueOf(variable), other.valueOf(variable)];
      joined.assigned.set(variable, these === those ? these : unite(these, those));
    }
    return joined;
  }
}
