// CBOR's items, one at a time. As in the Rust SDK, lengths are definite and as short as can be.

import { bytes, readText, writeText } from "./engine.ts";
import { at, checkWellFormed, readByte, skip, VALUE_BYTES_MAX, view, writeByte } from "./wire.ts";

/** The top three bits of an item's first byte. */
export const enum Major {
  Unsigned = 0x00,
  Negative = 0x20,
  Text = 0x60,
  Array = 0x80,
  Map = 0xa0,
  Mask = 0xe0,
}

/** First bytes that stand for themselves. */
export const enum Marker {
  BigUnsigned = 0xc2,
  BigNegative = 0xc3,
  /** Rust's `Some`, around what would otherwise be read as `None`. */
  Some = 0xc6,
  False = 0xf4,
  True = 0xf5,
  Null = 0xf6,
  Undefined = 0xf7,
  Float32 = 0xfa,
  Float64 = 0xfb,
}

/** The head of eight bytes. */
const MARKED_LENGTH = 0x48;

/** What is wrong with a value, and where in it. No `Error`, since unions throw many and need no stack. */
export class Misfit {
  /** Member names and array indices, innermost first. */
  readonly path: (string | number)[] = [];

  /** `isWrongTag` says that the value is probably another member of its union, and not a bad one of this. */
  constructor(readonly message: string, readonly isWrongTag = false) {}

  toString(): string {
    return this.path.length === 0 ? this.message : `at \`${this.path.toReversed().join(".")}\`: ${this.message}`;
  }
}

/** The misfit for an item that starts with this byte. */
export function unexpected(first: number, expected: string): Misfit {
  const names = ["an integer", "a negative integer", "bytes", "a string", "an array", "an object", "a tagged value"];
  const simple = isNothing(first) ? "null" : first <= Marker.True ? "a boolean" : "a floating-point number";
  return new Misfit(`expected ${expected}, found ${names[first >> 5] ?? simple}`);
}

/** Whether an item that starts with this byte is null in JSON. */
export function isNothing(first: number): boolean {
  return first === Marker.Null || first === Marker.Undefined || first === Marker.Some;
}

export function readNothing(): null | undefined {
  let first = readByte();
  while (first === Marker.Some) first = readByte();
  if (!isNothing(first)) throw unexpected(first, "null");
  return first === Marker.Null ? null : undefined;
}

/** The number that follows a first byte. Beyond 2^53 it is not exact. */
export function readNumberAfter(first: number): number {
  const code = first & 0x1f;
  if (code < 24) return code;
  if (code === 24) return readByte();
  if (code === 25) return view.getUint16(skip(2));
  if (code === 26) return view.getUint32(skip(4));
  if (code === 27) return view.getUint32(skip(4)) * 0x1_0000_0000 + view.getUint32(skip(4));
  throw new Misfit("the encoding is malformed");
}

/** Reads the head of a text, an array or a map. */
export function readLength(major: Major, expected: string): number {
  const first = readByte();
  if ((first & Major.Mask) !== major) throw unexpected(first, expected);
  if (first - major < 24) return first - major;
  const length = readNumberAfter(first);
  if (length > VALUE_BYTES_MAX) throw new Misfit("the encoding is malformed");
  return length | 0;
}

export function writeHead(major: Major, value: number): void {
  if (value < 24) return writeByte(major | value);
  const width = value < 0x100 ? 1 : value < 0x1_0000 ? 2 : value < 0x1_0000_0000 ? 4 : 8;
  const start = skip(1 + width);
  bytes[start] = major | (width === 1 ? 24 : width === 2 ? 25 : width === 4 ? 26 : 27);
  if (width === 1) bytes[start + 1] = value;
  else if (width === 2) view.setUint16(start + 1, value);
  else if (width === 4) view.setUint32(start + 1, value);
  else view.setBigUint64(start + 1, BigInt(value));
}

export function readString(): string {
  // Calls are dear in the engine, and most of what is read is short names.
  const short = bytes[at] - Major.Text;
  if (short >= 0 && short < 24) return readText(skip(1 + short) + 1, short);
  const length = readLength(Major.Text, "a string");
  return readText(skip(length), length);
}

export function writeString(text: string): void {
  const length = writeText(at + 1, text);
  if (length !== text.length) checkWellFormed(text);
  if (length < 24) {
    bytes[skip(1 + length)] = Major.Text | length;
  } else {
    writeHead(Major.Text, length);
    writeText(skip(length), text);
  }
}

export function readBigInt(): bigint {
  const first = readByte();
  if (first >= 0x40) return readMarkedAfter(first, "an integer");
  const magnitude = (first & 0x1f) === 27 ? view.getBigUint64(skip(8)) : BigInt(readNumberAfter(first));
  return first < Major.Negative ? magnitude : -1n - magnitude;
}

/** The value is within 64 bits and a sign. */
export function writeBigInt(value: bigint): void {
  const major = value < 0n ? Major.Negative : Major.Unsigned;
  const magnitude = value < 0n ? -1n - value : value;
  if (magnitude <= 0xffff_ffffn) return writeHead(major, Number(magnitude));
  writeByte(major | 27);
  view.setBigUint64(skip(8), magnitude);
}

/** Whether an item that starts with this byte is one of CBOR's big integers, which is how a small `bigint` is marked. */
export function isMarked(first: number): boolean {
  return first === Marker.BigUnsigned || first === Marker.BigNegative;
}

function readMarkedAfter(first: number, expected: string): bigint {
  if (!isMarked(first) || readByte() !== MARKED_LENGTH) throw unexpected(first, expected);
  const magnitude = view.getBigUint64(skip(8));
  return first === Marker.BigUnsigned ? magnitude : -1n - magnitude;
}

/** The value is within 64 bits and a sign. */
export function writeMarked(value: bigint): void {
  writeByte(value < 0n ? Marker.BigNegative : Marker.BigUnsigned);
  writeByte(MARKED_LENGTH);
  view.setBigUint64(skip(8), value < 0n ? -1n - value : value);
}

/** Refuses an integer that a `number` would round. */
export function readNumber(): number {
  const first = readByte();
  if (first < 24) return first;
  if (first === Marker.Float64) return view.getFloat64(skip(8));
  if (first === Marker.Float32) return view.getFloat32(skip(4));
  const value =
    first >= 0x40 ? Number(readMarkedAfter(first, "a number")) : first < Major.Negative ? readNumberAfter(first) : -1 - readNumberAfter(first);
  if (!Number.isSafeInteger(value)) throw new Misfit("a `number` would round this integer: declare a `u64` or an `i64`");
  return value;
}

/** A whole number goes as an integer, which is all that Rust takes for one. */
export function writeNumber(value: number): void {
  if (Number.isSafeInteger(value)) {
    return value < 0 ? writeHead(Major.Negative, -1 - value) : writeHead(Major.Unsigned, value);
  }
  if (!Number.isFinite(value)) throw new Misfit(`JSON has no ${value}`);
  writeByte(Marker.Float64);
  view.setFloat64(skip(8), value);
}

/** The next item's first byte, which is left to be read. */
export function peek(): number {
  return bytes[at];
}
