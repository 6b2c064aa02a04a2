// Lets a migration take defaults from a new object, as in `{ ...new Wallet(), ...before }`, although one of them needs the time.
//
// A migration has no time, chance or context. So there such a field's first value is a placeholder, which must have been overwritten
// by the end of that very expression. No code of the app can see it. `compiler/defaults.mjs` finds these expressions.

import { bytes } from "./engine.ts";
import { TIME_READ } from "./wire.ts";

const UNKNOWN = Symbol();

let isMigrating = false;
/** While such an object is constructed: the fields whose first values are unknown. */
let unknown: string[] | undefined;

export function beginMigration(): void {
  isMigrating = true;
}

/** Constructs an object whose fields are only defaults. */
export function defaultsOf<T>(construct: () => T): T {
  if (!isMigrating) return construct();
  const around = unknown;
  unknown = [];
  try {
    return construct();
  } finally {
    unknown = around;
  }
}

/** A field's first value. `uses` names the fields that it may read, with "" for any. */
export function first(field: string, uses: string[], make: () => unknown): unknown {
  if (unknown === undefined) return make();
  const own = unknown, wasRead = bytes[TIME_READ];
  // Any other object that it constructs is not for defaults.
  unknown = undefined;
  bytes[TIME_READ] = 0;
  try {
    if (!own.some((it) => uses.includes(it) || uses.includes(""))) {
      const value = make();
      if (bytes[TIME_READ] === 0) return value;
    }
  } catch {
    // `Date.now()`, `Math.random()` and `ctx` throw. The value may not be needed.
  } finally {
    unknown = own;
    bytes[TIME_READ] = wasRead;
  }
  own.push(field);
  return UNKNOWN;
}

/** Throws if a default that is unknown is still there. */
export function whole<T extends object>(merged: T): T {
  const field = isMigrating ? Object.entries(merged).find(([, value]) => value === UNKNOWN)?.[0] : undefined;
  if (field === undefined) return merged;
  throw new TypeError(`the first value of \`${field}\` needs the time, chance or \`ctx\`, which are there only during a delivery: give it a value in the migration`);
}
