// A table's keys, as bytes that sort the way the keys do: the same bytes as `crates/sdk/src/key.rs` gives.

import { rangeOf } from "./checks.ts";
import { bytes, readText, writeText } from "./engine.ts";
import type { Schema } from "./schema.ts";
import * as wire from "./wire.ts";

export interface KeyCodec {
  read(): any;
  /** Writes at a place in the wire, and returns where it has ended. Of a tuple, it may write only the first `count` parts. */
  write(key: any, place: number, count?: number): number;
}

export function compileKey(schema: Schema): KeyCodec {
  if (schema === true) throw new TypeError("a key has a type");
  if (schema.prefixItems) return tuple(schema.prefixItems.map(compileKey));
  return schema.type === "integer" ? integer(schema.format) : schema.type === "boolean" ? BOOLEAN : STRING;
}

function misfit(why: unknown): TypeError {
  return new TypeError(`the key does not fit its type: ${why}`);
}

export function keyBytes(codec: KeyCodec, key: unknown, count?: number): number[] {
  const start = wire.here();
  const length = codec.write(key, start, count) - start, list = [];
  wire.skip(length);
  wire.checkRoom(start);
  for (let place = 0; place < length; place++) list[place] = bytes[start + place];
  wire.seek(start);
  return list;
}

/** The first bytes that sort after everything that starts with `prefix`, if there are any. */
export function after(prefix: number[]): number[] | undefined {
  const last = prefix.findLastIndex((byte) => byte !== 0xff);
  return last < 0 ? undefined : [...prefix.slice(0, last), prefix[last] + 1];
}

const BOOLEAN: KeyCodec = { read: () => wire.readByte() === 1, write: (key, place) => ((bytes[place] = key ? 1 : 0), place + 1) };

/** The bytes, with `00` written as `00 01`, and then `00 00`. */
const STRING: KeyCodec = {
  read() {
    const start = wire.at;
    let end = bytes.indexOf(0, start);
    if (bytes[end + 1] === 0) return readText(wire.skip(end + 2 - start), end - start);
    while (bytes[end + 1] !== 0) end = bytes.indexOf(0, end + 1);
    wire.skip(end + 2 - start);
    return readText(start, end - start).replaceAll("\0\x01", "\0");
  },
  write(key, place) {
    if (typeof key !== "string") throw misfit("expected a well-formed string");
    const end = place + writeText(place, key.includes("\0") ? key.replaceAll("\0", "\0\x01") : key);
    if (end - place !== key.length && !key.isWellFormed()) throw misfit("expected a well-formed string");
    bytes[end] = bytes[end + 1] = 0;
    return end + 2;
  },
};

/** Big-endian, counted from the least that the type can hold. */
function integer(format: string | undefined): KeyCodec {
  const range = rangeOf(format), { bits, least } = range, { view } = wire;
  const check = (key: unknown) => {
    try {
      range.check(key);
    } catch (why) {
      throw misfit(why);
    }
  };
  const length = bits >> 3, spare = 32 - bits, low = Number(least), isSigned = low < 0;
  if (bits === 64) {
    return {
      read: () => view.getBigUint64(wire.skip(8)) + least,
      write(key, place) {
        check(key);
        view.setBigUint64(place, key - least);
        return place + 8;
      },
    };
  }
  return {
    read: () => (view.getUint32(wire.skip(length)) >>> spare) + low,
    write(key, place) {
      if (typeof key !== "number" || key !== (isSigned ? (key << spare) >> spare : (key << spare) >>> spare)) check(key);
      view.setUint32(place, (key - low) << spare);
      return place + length;
    },
  };
}

function tuple(parts: KeyCodec[]): KeyCodec {
  const writers = parts.map((part) => part.write), { length } = parts;
  return {
    read() {
      const key = [];
      for (let index = 0; index < length; index++) key[index] = parts[index].read();
      return key;
    },
    write(key, place, count) {
      for (let index = 0, end = count ?? length; index < end; index++) place = writers[index](key[index], place);
      return place;
    },
  };
}
