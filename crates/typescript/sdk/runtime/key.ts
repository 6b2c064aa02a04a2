// A table's keys, as bytes that sort the way the keys do: the same bytes as `crates/sdk/src/key.rs` gives.

import { Misfit } from "./cbor.ts";
import { rangeOf } from "./checks.ts";
import { bytes, readText, writeText } from "./engine.ts";
import type { Schema } from "./schema.ts";
import * as wire from "./wire.ts";

export interface KeyCodec {
  read(): any;
  /** Of a tuple, it may write only the first `count` parts. */
  write(key: any, count?: number): void;
}

export function compileKey(schema: Schema): KeyCodec {
  if (schema === true) throw new TypeError("a key has a type");
  if (schema.prefixItems) return tuple(schema.prefixItems.map(compileKey));
  return schema.type === "integer" ? integer(schema.format) : schema.type === "boolean" ? BOOLEAN : STRING;
}

/** Writes a key with its length before it. */
export function writeKey(codec: KeyCodec, key: unknown, count?: number): void {
  const start = wire.openLength();
  try {
    codec.write(key, count);
  } catch (error) {
    throw error instanceof Misfit ? new TypeError(`the key does not fit its type: ${error}`) : error;
  }
  wire.closeLength(start);
}

export function keyBytes(codec: KeyCodec, key: unknown, count?: number): number[] {
  const start = wire.begin();
  writeKey(codec, key, count);
  const list = [];
  for (let place = start + 3; place < wire.at; place++) list.push(bytes[place]);
  wire.seek(start);
  return list;
}

/** The first bytes that sort after everything that starts with `prefix`, if there are any. */
export function after(prefix: number[]): number[] | undefined {
  const last = prefix.findLastIndex((byte) => byte !== 0xff);
  return last < 0 ? undefined : [...prefix.slice(0, last), prefix[last] + 1];
}

const BOOLEAN: KeyCodec = { read: () => wire.readByte() === 1, write: (key) => wire.writeByte(key ? 1 : 0) };

/** The bytes, with `00` written as `00 01`, and then `00 00`. */
const STRING: KeyCodec = {
  read() {
    const start = wire.at;
    let end = bytes.indexOf(0, start);
    while (bytes[end + 1] !== 0) end = bytes.indexOf(0, end + 1);
    wire.skip(end + 2 - start);
    return readText(start, end - start).replaceAll("\0\x01", "\0");
  },
  write(key) {
    if (typeof key !== "string" || !key.isWellFormed()) throw new Misfit("expected a well-formed string");
    wire.skip(writeText(wire.at, key.includes("\0") ? key.replaceAll("\0", "\0\x01") : key));
    wire.view.setUint16(wire.skip(2), 0);
  },
};

/** Big-endian, counted from the least that the type can hold. */
function integer(format: string | undefined): KeyCodec {
  const { bits, least, check } = rangeOf(format);
  const { view } = wire;
  const spare = BigInt(64 - bits);
  return {
    read() {
      const key = (view.getBigUint64(wire.skip(bits >> 3)) >> spare) + least;
      return bits === 64 ? key : Number(key);
    },
    write(key) {
      check(key);
      view.setBigUint64(wire.skip(bits >> 3), (BigInt(key) - least) << spare);
    },
  };
}

function tuple(parts: KeyCodec[]): KeyCodec {
  return {
    read: () => parts.map((part) => part.read()),
    write(key, count = parts.length) {
      for (let index = 0; index < count; index++) parts[index].write(key[index]);
    },
  };
}
