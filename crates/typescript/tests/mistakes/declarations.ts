// What type-checks, but cannot be an actor. Each `error:` is part of what must be said of its line.

import { actor, method, Table, view } from "crankworks";

@actor
class Hidden {} // error: must be named and exported

export class Unmarked { // error: mark it `@actor`
  @method go(): void {}
}

@actor
export class Unborn { // error: nothing says how such an actor begins
  constructor(public size: number) {}
}

@actor
export class Odd {
  since = new Date(); // error: keep `Date.now()`, a number
  names = new Set<string>(); // error: use an array
  bySymbol: Record<symbol, number> = {}; // error: use strings or numbers for its keys
  tagged: { [Symbol.toStringTag]?: string } = {}; // error: give it a plain name
  #secret = 1; // error: use `private`
  accessor level = 1; // error: use a plain field
  byPrice = new Table<number, string>(); // error: cannot be a table's key

  #helper(): void {} // error: use `private`
  @method pair(left: string, right: string): void {} // error: at most one argument
  @method callback(then: () => void): void {} // error: use plain data
  @view async later(): Promise<void> {} // error: a view answers at once
}
