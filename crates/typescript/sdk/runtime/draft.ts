// The rows of a table whose object is not, or not yet, the actor.
//
// On the host a table is only a name, so every object of the actor's class would share its rows. A table therefore reaches
// the host only once the runtime has adopted its object.

import { tellCopy } from "./engine.ts";
import * as wire from "./wire.ts";

/** It joins the parts of a key, none of which can have half of a surrogate pair. */
const SEPARATOR = "\ud800";

/** Keeps the asks that would write its rows. A constructor pays for each twice, so they must cost little. */
export class Draft {
  /** By their keys, with a tuple's parts joined. */
  private readonly rows = new Map<unknown, ArrayBuffer>();
  /** Once a range has been read: the keys in order, with a character for each byte, and what each is called in `rows`. */
  private order: { sorted: string[]; names: Map<string, unknown> } | undefined;
  /** The places among them of the latest range. */
  private first = 0;
  private beyond = 0;
  /** Whether a view has it in place of the actor's rows. */
  isViewed = false;
  /** Goes up with each write, once a range has been read. */
  changes = 0;

  /** Each ask has its key's length at this place. */
  constructor(private readonly keyAt: number) {}

  get isEmpty(): boolean {
    return this.rows.size === 0;
  }

  /** Takes the `Put` that began at `start`. */
  put(start: number, key: any, hasValue: boolean): void {
    // The host has the words for a view that writes.
    if (this.isViewed) return wire.tell(start);
    const name = typeof key === "object" ? key.join(SEPARATOR) : key, put = wire.cut(start);
    if (this.order !== undefined) this.reorder(name, put, hasValue);
    if (hasValue) this.rows.set(name, put);
    else this.rows.delete(name);
  }

  /** Says whether there is a row for the `Get` that began at `start`. If so, the cursor is left on its value. */
  find(start: number, key: any): boolean {
    const put = this.rows.get(typeof key === "object" ? key.join(SEPARATOR) : key);
    if (put !== undefined) show(put, wire.at - start + 1);
    return put !== undefined;
  }

  /** Calls `read` with the cursor on the key of each row of a page, and says whether the range holds more. */
  page(from: number[], until: number[] | undefined, reverse: boolean, limit: number, read: () => void): boolean {
    const start = wire.at, { sorted, names } = (this.order ??= this.sort());
    // A scan that writes reads one row at a time.
    const first = (this.first = countBelow(sorted, spell(from), reverse ? this.first : this.first + 1));
    const beyond = (this.beyond = until ? countBelow(sorted, spell(until), reverse ? this.beyond - 1 : this.beyond) : sorted.length);
    for (let count = 0; count < limit && count < beyond - first; count++) {
      show(this.rows.get(names.get(sorted[reverse ? beyond - 1 - count : first + count]))!, this.keyAt + 3);
      read();
      wire.seek(start);
    }
    return beyond - first > limit;
  }

  /** Writes its rows on the host. */
  store(): void {
    this.rows.forEach(tellCopy);
  }

  private sort(): { sorted: string[]; names: Map<string, unknown> } {
    const names = new Map<string, unknown>();
    this.rows.forEach((put, name) => names.set(this.spellKey(put), name));
    return { sorted: [...names.keys()].sort(), names };
  }

  private reorder(name: unknown, put: ArrayBuffer, hasValue: boolean): void {
    this.changes++;
    if (hasValue === this.rows.has(name)) return;
    const { sorted, names } = this.order!, spelt = this.spellKey(put);
    if (hasValue) sorted.splice(countBelow(sorted, spelt), 0, spelt);
    else sorted.splice(countBelow(sorted, spelt), 1);
    names.set(spelt, name);
  }

  private spellKey(put: ArrayBuffer): string {
    const ask = new Uint8Array(put, this.keyAt);
    return spell(new Uint8Array(put, this.keyAt + 3, (ask[0] & 0x7f) | ((ask[1] & 0x7f) << 7) | (ask[2] << 14)));
  }
}

function countBelow(sorted: string[], key: string, guess = sorted.length): number {
  if ((guess === 0 || sorted[guess - 1] < key) && (guess === sorted.length || sorted[guess] >= key)) return guess;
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
