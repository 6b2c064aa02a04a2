// Fields and rows, which must be readable in every later crank.
//
// To read a value takes more fuel than to write it. So one that is costly is read back at once, and if that is more than the
// crank can afford, the write fails with it.

import { Misfit } from "./cbor.ts";
import { type Codec, cost as costSoFar, readValue, writeSlowly } from "./codec.ts";
import { writePlain } from "./engine.ts";
import { at, seek, skip } from "./wire.ts";

/** Up to this many items and members, or bytes of a plain value, take only a part of a crank's fuel. */
const CHEAP_COST = 1000;
const CHEAP_BYTES = 8 << 10;
/** A value that has been read and written in one crank can be read again if it has grown by this much. */
const SAFE_GROWTH = 1.125;

/** For each type, the cost up to which this crank may store a value unchecked. */
const affordable = new Map<Codec, number>();

/** Ends the crank. A read may have taken all of its fuel, so it vouches for no write in the next. */
export function forgetReads(): void {
  if (affordable.size > 0) affordable.clear();
}

/** Reads what this actor stored, which only a change to its types can make fail. */
export function readStored(codec: Codec, what: string, into?: object): any {
  try {
    const before = costSoFar, value = readValue(codec, into), cost = costSoFar - before;
    if (cost > CHEAP_COST) affordable.set(codec, cost * SAFE_GROWTH);
    return value;
  } catch (error) {
    throw error instanceof Misfit ? new TypeError(`the stored ${what} does not fit its type: ${error}`) : error;
  }
}

/** Writes a value that is to be stored. `wasRead` may say that the bytes from a place on are those that this crank has read. */
export function writeStored(codec: Codec, value: unknown, what: string, wasRead?: (from: number) => boolean): void {
  const start = at, layout = codec.layout, end = layout && writePlain(layout, value, start);
  if (end) {
    skip(end - start);
    if (end - start <= CHEAP_BYTES || typeof value === "string") return;
  } else {
    const before = costSoFar;
    writeSlowly(codec, value, what);
    const cost = costSoFar - before;
    if (cost === 0 ? at - start <= CHEAP_BYTES : cost <= CHEAP_COST || cost <= (affordable.get(codec) ?? 0)) return;
  }
  if (wasRead?.(start + 3)) return;
  seek(start);
  readStored(codec, what);
}
