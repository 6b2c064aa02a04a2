// Ordered maps that live on the host, so that a crank costs only the rows that it touches.

import type { Codec } from "./runtime/codec.ts";
import type { Draft } from "./runtime/draft.ts";
import { checkNoOpenAwait } from "./runtime/isolation.ts";
import { after, type KeyCodec, keyBytes } from "./runtime/key.ts";
import { changes, checkAlive, noteChange } from "./runtime/state.ts";
import { readStored, writeStored } from "./runtime/stored.ts";
import * as wire from "./runtime/wire.ts";

type KeyPart = string | number | bigint | boolean;

/** A table's key: a string, a boolean, an integer with a range such as `u64`, or a tuple of those. */
export type Key = KeyPart | readonly KeyPart[];

/** Which rows to read. By default all of them, in the order of their keys. */
export interface Range<K> {
  /** The first key. */
  from?: K;
  /** The key to stop before. */
  until?: K;
  /** Where keys are tuples, only those with this first part. */
  under?: K extends readonly [infer First, ...unknown[]] ? First : never;
  /** Start from the last row. */
  reverse?: boolean;
}

/** Pages start small, for those who want one row, and double, for those who want them all. */
const FIRST_PAGE_ROWS = 4;
const LARGEST_PAGE_ROWS = 256;

/**
 * An ordered map, as a field of an actor: `items = new Table<string, u64>()`.
 *
 * The field holds nothing. Rows are read and written one at a time and by value, so a table of a million
 * costs a crank no more than an empty one. Another object of the actor's class has rows of its own, in memory.
 */
export class Table<K extends Key, V> {
  declare private readonly name: string;
  /** How its asks for a row begin: see `wire.rowHead`. */
  declare private readonly head: ArrayBuffer;
  declare private readonly keyCodec: KeyCodec;
  declare private readonly valueCodec: Codec;
  /** Its rows, unless they are the actor's. */
  declare private readonly draft: Draft | undefined;

  /** A copy of the value under a key. To change the row, `set` it again. */
  get(key: K): V | undefined {
    const start = wire.at, value = this.find(key) ? readStored(this.valueCodec, this.name) : undefined;
    wire.seek(start);
    return value;
  }

  /** Whether there is a row with this key. */
  has(key: K): boolean {
    const start = wire.at, isThere = this.find(key, true);
    wire.seek(start);
    return isThere;
  }

  /** Writes a row, over any that has the same key. */
  set(key: K, value: V): void {
    const draft = this.draft;
    if (draft === undefined) {
      checkAlive();
      this.checkIsField();
    }
    const start = wire.beginRow(wire.Ask.Put, this.head, this.keyCodec, key, 1);
    writeStored(this.valueCodec, value, "row");
    if (draft !== undefined) return draft.put(start, key, true);
    wire.tell(start);
    noteChange();
  }

  /** Removes a row, if it is there. */
  delete(key: K): void {
    if (this.draft === undefined) {
      checkNoOpenAwait();
      this.checkIsField();
    }
    const start = wire.beginRow(wire.Ask.Put, this.head, this.keyCodec, key, 0);
    if (this.draft !== undefined) return this.draft.put(start, key, false);
    wire.tell(start);
    noteChange();
  }

  /** Removes a row and returns its value. */
  take(key: K): V | undefined {
    const value = this.get(key);
    this.delete(key);
    return value;
  }

  /** The keys in a range. */
  keys(range?: Range<K>): IteratorObject<K, undefined> {
    return this.entries(range).map(([key]) => key);
  }

  /** The values in a range. */
  values(range?: Range<K>): IteratorObject<V, undefined> {
    return this.entries(range).map(([, value]) => value);
  }

  [Symbol.iterator](): Generator<[K, V], void, undefined> {
    return this.entries();
  }

  /** The rows in a range. Each is as it stands when it is reached, whatever was written or awaited before. */
  *entries(range: Range<K> = {}): Generator<[K, V], void, undefined> {
    const codec = this.keyCodec;
    const prefix = range.under === undefined ? undefined : keyBytes(codec, [range.under], 1);
    let from = range.from === undefined ? (prefix ?? []) : keyBytes(codec, range.from);
    let until = range.until === undefined ? prefix && after(prefix) : keyBytes(codec, range.until);
    if (prefix !== undefined && (range.from !== undefined || range.until !== undefined)) {
      throw new TypeError("give a range either `under`, or `from` and `until`");
    }
    const reverse = range.reverse ?? false;
    for (let limit = FIRST_PAGE_ROWS, more = true; more; ) {
      const rows: [K, V][] = [];
      more = this.readPage(from, until, reverse, limit, rows);
      limit = Math.min(limit * 2, LARGEST_PAGE_ROWS);
      const readAt = changes, draftAt = this.draft?.changes;
      let last: unknown;
      for (let place = 0; place < rows.length; place++) {
        const key = rows[place][0];
        last = typeof key === "object" ? key.slice() : key;
        yield rows[place];
        if (changes !== readAt || this.draft?.changes !== draftAt) {
          [more, limit] = [true, 1];
          break;
        }
      }
      if (!more) return;
      if (reverse) until = keyBytes(codec, last);
      else (from = keyBytes(codec, last)).push(0);
    }
  }

  /** Says whether the range holds further rows. */
  private readPage(from: number[], until: number[] | undefined, reverse: boolean, limit: number, rows: [K, V][]) {
    if (this.draft !== undefined) {
      return this.draft.page(from, until, reverse, limit, () => {
        const key = this.keyCodec.read();
        wire.readByte();
        rows.push([key, readStored(this.valueCodec, this.name)]);
      });
    }
    const start = wire.begin(wire.Ask.Range);
    wire.writeString(this.name);
    wire.writeBytes(from);
    wire.writeByte(until === undefined ? 0 : 1);
    if (until !== undefined) wire.writeBytes(until);
    wire.writeByte(reverse ? 1 : 0);
    wire.writeVarint(limit);
    wire.ask(start);
    for (let count = wire.readVarint(); count > 0; count--) {
      wire.readVarint();
      rows.push([this.keyCodec.read(), readStored(this.valueCodec, this.name)]);
    }
    const more = wire.readByte() === 1;
    wire.seek(start);
    return more;
  }

  /** Says whether there is a row. If so, the cursor is left on its value. */
  private find(key: K, ignoresValue?: true): boolean {
    if (this.draft === undefined) this.checkIsField();
    const start = ignoresValue && this.draft === undefined
      ? wire.beginHas(this.head, this.keyCodec, key)
      : wire.beginRow(wire.Ask.Get, this.head, this.keyCodec, key);
    if (this.draft !== undefined) return this.draft.find(start, key);
    wire.ask(start);
    return wire.readByte() === 1;
  }

  private checkIsField(): void {
    if (this.name === undefined) throw new TypeError("a table works only as a field of an actor's class");
  }
}
