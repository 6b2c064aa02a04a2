// The rows of a table whose object is not, or not yet, the actor.
//
// On the host a table is only a name, so every object of the actor's class would share its rows. A table therefore reaches
// the host only once the runtime has adopted its object.

import { bytes } from "./engine.ts";
import * as wire from "./wire.ts";

/** Keeps the asks that would write its rows. */
export class Draft {
  /** By their keys, with a character for each byte. The places are those of the lengths, counted from the ask's start. */
  private readonly rows = new Map<string, { put: ArrayBuffer; keyAt: number; valueAt: number }>();
  /** The keys in order, once a range has been read. */
  private sorted: string[] | undefined;
  /** Whether a view has it in place of the actor's rows. */
  isViewed = false;
  /** Goes up with each write. */
  changes = 0;

  get isEmpty(): boolean {
    return this.rows.size === 0;
  }

  /** Takes the `Put` that began at `start`, and whose key lies between these places. */
  put(start: number, keyAt: number, keyEnd: number): void {
    // The host has the words for a view that writes.
    if (this.isViewed) return wire.tell(start);
    const key = spell(bytes.subarray(keyAt + 3, keyEnd)), hasValue = bytes[keyEnd] === 1, put = wire.cut(start);
    this.changes++;
    if (this.sorted !== undefined && hasValue !== this.rows.has(key)) {
      if (hasValue) this.sorted.splice(countBelow(this.sorted, key), 0, key);
      else this.sorted.splice(countBelow(this.sorted, key), 1);
    }
    if (hasValue) this.rows.set(key, { put, keyAt: keyAt - start, valueAt: keyEnd + 1 - start });
    else this.rows.delete(key);
  }

  /** Says whether there is a row for the key that has just been written there. If so, the cursor is left on its value. */
  find(keyAt: number): boolean {
    const row = this.rows.get(spell(bytes.subarray(keyAt + 3, wire.at)));
    if (row !== undefined) show(row.put, row.valueAt);
    return row !== undefined;
  }

  /** Calls `read` with the cursor on the key of each row of a page, and says whether the range holds more. */
  page(from: number[], until: number[] | undefined, reverse: boolean, limit: number, read: () => void): boolean {
    const start = wire.at, keys = (this.sorted ??= [...this.rows.keys()].sort());
    const first = countBelow(keys, spell(from)), beyond = until ? countBelow(keys, spell(until)) : keys.length;
    for (let count = 0; count < limit && count < beyond - first; count++) {
      const key = keys[reverse ? beyond - 1 - count : first + count];
      const { put, keyAt } = this.rows.get(key)!;
      show(put, keyAt);
      read();
      wire.seek(start);
    }
    return beyond - first > limit;
  }

  /** Writes its rows on the host. */
  store(): void {
    const start = wire.at;
    for (const { put } of this.rows.values()) {
      wire.paste(put);
      wire.tell(start);
    }
  }
}

function countBelow(sorted: string[], key: string): number {
  let low = 0;
  for (let high = sorted.length; low < high; ) {
    const middle = (low + high) >> 1;
    if (sorted[middle] < key) low = middle + 1;
    else high = middle;
  }
  return low;
}

function spell(key: ArrayLike<number>): string {
  return String.fromCharCode.apply(undefined, key as number[]);
}

function show(put: ArrayBuffer, offset: number): void {
  const start = wire.at;
  wire.paste(put);
  wire.checkRoom(start);
  wire.seek(start + offset);
}
