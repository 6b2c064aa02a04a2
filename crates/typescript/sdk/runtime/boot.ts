// The last thing that an app's script does, when the app is built: it readies the heap for the snapshot.

import { onRejection } from "./awaits.ts";
import { onCrank } from "./crank.ts";
import { bytes, drain } from "./engine.ts";
import { outsideDelivery, TIME_READ } from "./wire.ts";

/** More names and shapes than an ordinary crank makes. */
const ROOM = 1024;

/** Returns what the glue is to call. */
export function boot(): [typeof onCrank, typeof onRejection] {
  drain();
  if (bytes[TIME_READ] === 1) throw outsideDelivery("`new Date()`, which is the batch's time,");
  makeBuiltIns([globalThis, async function () {}, (function* () {})(), [].values(), [].values().map(String)]);
  makeRoom();
  return [onCrank, onRejection];
}

/** The engine makes each built-in function when it is first used, which would otherwise be in every crank. */
function makeBuiltIns(roots: unknown[]): void {
  const seen = new Set(roots);
  for (const owner of seen) {
    if (Object(owner) !== owner) continue;
    seen.add(Object.getPrototypeOf(owner));
    for (const key of Reflect.ownKeys(owner as object)) seen.add(Object.getOwnPropertyDescriptor(owner, key)!.value);
  }
}

/** Grows the engine's tables of names and shapes now. If one were nearly full, every crank would rebuild it. */
function makeRoom(): void {
  Array.from({ length: ROOM }, (_, index) => ({ [`room ${index}`]: 0 }));
}
