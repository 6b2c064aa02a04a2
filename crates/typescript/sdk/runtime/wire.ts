// The bytes that cross to the host, in postcard, as `crates/abi` defines them.
//
//     | time | `TIME_READ` | `TIME_TOLD` | the entry | an ask, and then its answer in the same place |
//
// One cursor serves for reading and writing. An ask begins where the cursor is and leaves it there again,
// so a getter that asks while a value is being written does no harm.

import { askHost, bytes, copyIn, copyOut, readText, writeShort, writeText } from "./engine.ts";
import type { KeyCodec } from "./key.ts";

/** In the order of `crank_abi::Ask`. */
export const enum Ask {
  SetRoot,
  Get,
  Put,
  Range,
  Destroy,
  Send,
  Call,
  Sleep,
  Undo,
  NoReturn,
  SetTimer,
  CancelTimer,
  Random,
  Emit,
  Log,
  Return,
  Forward,
  Fail,
  Together,
  Fetch,
  AttachUndo,
  Undone,
  Bookkeeping,
  Locate,
  Escrow,
  Watch,
  CheckConflict,
  Step,
  Waive,
  EmitTo,
  BeginCondition,
  EndCondition,
  UndoByHand,
  UndoIfChanged,
  UndoInDoubt,
  CallNow,
  CallAllNow,
  RollBack,
  ReadTime,
}

/** The glue sets this byte when the engine reads the time. */
export const TIME_READ = 8;
/** This byte is `Ask.ReadTime` once the host has been told that, by the glue or by `scene.nowMs`. */
export const TIME_TOLD = 9;
export const ENTRY = 16;
export const VALUE_BYTES_MAX = 1 << 20;

const WIRE_BYTES = bytes.length;

export const view = new DataView(bytes.buffer);

/** The cursor. It is zero while the app is being built, when there is no host to ask. */
export let at = 0;
/** How far this crank has written. */
let reached = 0;

export function seek(to: number): void {
  "inline";
  if (at > reached) reached = at;
  at = to;
}

/** Zeroes what this crank wrote, or it would be saved with the task. */
export function wipe(): void {
  seek(0);
  bytes.fill(0, 0, reached);
  reached = 0;
}

export function readByte(): number {
  "inline";
  return bytes[at++];
}

export function writeByte(byte: number): void {
  "inline";
  bytes[at++] = byte;
}

/** Moves past some bytes, and returns where they start. */
export function skip(length: number): number {
  "inline";
  return (at += length) - length;
}

export function readVarint(): number {
  "inline";
  return bytes[at] < 0x80 ? bytes[at++] : readLongVarint();
}

function readLongVarint(): number {
  let byte = bytes[at++], value = byte & 0x7f;
  for (let scale = 0x80; byte >= 0x80; scale *= 0x80) {
    byte = bytes[at++];
    value += (byte & 0x7f) * scale;
  }
  // The natives take only what the engine holds as an integer.
  return value < 0x8000_0000 ? value | 0 : value;
}

export function writeVarint(value: number): void {
  for (; value >= 0x80; value = Math.floor(value / 0x80)) bytes[at++] = value % 0x80 | 0x80;
  bytes[at++] = value;
}

/** For an integer that may use all 64 bits, which a `number` would round. */
export function readBigVarint(): bigint {
  let value = 0n;
  for (let shift = 0n, byte = 0x80; byte >= 0x80; shift += 7n) value |= BigInt((byte = bytes[at++]) & 0x7f) << shift;
  return value;
}

export function writeBigVarint(value: bigint): void {
  for (; value >= 0x80n; value >>= 7n) bytes[at++] = Number(value & 0x7fn) | 0x80;
  bytes[at++] = Number(value);
}

export function readString(): string {
  const length = readVarint();
  at += length;
  return readText(at - length, length);
}

export function writeString(text: string): void {
  "inline";
  const end = writeShort(at, text);
  if (end === 0) return writeAnyString(text);
  at = end;
}

function writeAnyString(text: string): void {
  const length = writeText(at + 1, text);
  if (length !== text.length) checkWellFormed(text);
  writeVarint(length);
  writeText(skip(length), text);
}

/** Writes two or three strings, for little more than one costs. */
export function writeNames(first: string, second: string, third?: string): void {
  const end = third === undefined ? writeShort(at, first, second) : writeShort(at, first, second, third);
  if (end !== 0) at = end;
  else for (const name of [first, second, third]) if (name !== undefined) writeString(name);
}

export function checkWellFormed(text: string): void {
  if (!text.isWellFormed()) throw new TypeError("a string with half of a surrogate pair cannot be stored or sent");
}

export function writeBytes(list: number[]): void {
  writeVarint(list.length);
  bytes.set(list, skip(list.length));
}

/** Leaves room for the length of what is about to be written. Postcard lets a varint be padded. */
export function openLength(): number {
  "inline";
  return (at += 3);
}

/** Bytes that found no room were dropped, so what was written since `start` must not be used. */
export function checkRoom(start: number): void {
  if (at <= WIRE_BYTES) return;
  seek(start);
  noRoom();
}

function noRoom(): never {
  throw new RangeError("there is no room for this much beside the actor's fields and its message");
}

export function closeLength(start: number): void {
  "inline";
  if (at > WIRE_BYTES) checkRoom(start);
  closeCount(start, at - start);
}

/** Fills that room with any number below 2^21. */
export function closeCount(start: number, count: number): void {
  "inline";
  bytes[start - 3] = count | 0x80;
  bytes[start - 2] = (count >> 7) | 0x80;
  bytes[start - 1] = count >> 14;
}

/** Writes a list as `crank_abi::write_amount` does. */
export function writeAmounts(list: [string, bigint][]): void {
  const start = openLength();
  for (let place = 0; place < list.length; place++) {
    const asset = list[place][0], head = at;
    at += 12;
    checkRoom(start);
    const length = writeText(at, asset);
    if (length !== asset.length) checkWellFormed(asset);
    view.setUint32(head, length, true);
    view.setBigInt64(head + 4, list[place][1], true);
    at += length;
  }
  closeLength(start);
}

/** Takes a copy of what was written since `start`, and goes back there. */
export function cut(start: number): ArrayBuffer {
  "inline";
  if (at > WIRE_BYTES) checkRoom(start);
  const copy = copyOut(start, at - start);
  if (at > reached) reached = at;
  at = start;
  return copy;
}

export function paste(copy: ArrayBuffer): void {
  "inline";
  at += copyIn(at, copy);
}

/** Starts to write an ask, and returns where. */
export function begin(ask: Ask): number {
  "inline";
  bytes[at || noDelivery()] = ask;
  return at++;
}

/** Starts to write something that will be cut, and returns where. */
export function here(): number {
  "inline";
  return at || noDelivery();
}

function noDelivery(): never {
  throw outsideDelivery("an actor's context or table");
}

/** Room for the kind of an ask, a table's name, and the padded length of an empty key. */
export function rowHead(table: string): ArrayBuffer {
  seek(ENTRY + 1);
  writeString(table);
  closeLength(openLength());
  const head = cut(ENTRY);
  bytes.fill(0, ENTRY, reached);
  at = reached = 0;
  return head;
}

/** Starts to write an ask for a row, and returns where. A `Put` says whether it `hasValue`. Calls are costly, so it makes few. */
export function beginRow(ask: Ask, head: ArrayBuffer, codec: KeyCodec, key: unknown, hasValue?: 0 | 1): number {
  const start = here(), keyStart = start + copyIn(start, head), length = (at = codec.write(key, (at = keyStart))) - keyStart;
  bytes[start] = ask;
  if (length < 0x80) bytes[keyStart - 3] = length | 0x80;
  else closeLength(keyStart);
  if (hasValue !== undefined) bytes[at++] = hasValue;
  return start;
}

/** The same for the ABI's `HAS`, whose second byte is 0. */
export function beginHas(head: ArrayBuffer, codec: KeyCodec, key: unknown): number {
  const start = begin(Ask.Get | 0x80);
  beginRow(0, head, codec, key);
  return start;
}

/** Puts the ask that began there. The cursor is left on its answer: read that, and `seek` back. */
export function ask(start: number): void {
  "inline";
  if (start + askForLength(start) > WIRE_BYTES) noRoom();
}

/** The same, but gives the answer's length. One for which the wire has no room is left with the host. */
export function askForLength(start: number): number {
  "inline";
  if (at > WIRE_BYTES) checkRoom(start);
  const length = askHost(start, at - start);
  if (at > reached) reached = at;
  if (start + length > reached) reached = start + length;
  at = start;
  return length;
}

/** Puts an ask that has no answer. */
export function tell(start: number): void {
  "inline";
  if (at > WIRE_BYTES) checkRoom(start);
  askHost(start, at - start);
  if (at > reached) reached = at;
  at = start;
}

/** Says whether what follows is only bookkeeping, which a handler that fails need not undo. */
export function setBookkeeping(isOn: boolean): void {
  tellFlag(Ask.Bookkeeping, isOn);
}

/** How many waivers are open. */
let waivers = 0;

/** Makes changes that need no undo, or that register one for themselves alone. */
export function waive<R>(change: () => R): R {
  setWaivers(waivers + 1);
  try {
    return change();
  } finally {
    setWaivers(waivers - 1);
  }
}

/** Makes a change that the open waivers do not cover. */
export function withoutWaivers(change: () => void): void {
  const open = waivers;
  setWaivers(0);
  try {
    change();
  } finally {
    setWaivers(open);
  }
}

function setWaivers(count: number): void {
  for (; waivers < count; waivers++) tellFlag(Ask.Waive, true);
  for (; waivers > count; waivers--) tellFlag(Ask.Waive, false);
}

function tellFlag(ask: Ask, flag: boolean): void {
  const start = begin(ask);
  writeByte(flag ? 1 : 0);
  tell(start);
}

export function outsideDelivery(what: string): Error {
  return new TypeError(
    `${what} can be used only during a delivery: code at the top of a file runs once, when the app is built. ` +
      "Move this into a method",
  );
}

/** In the order of `crank_abi::LogLevel`. */
export const enum LogLevel {
  Debug,
  Info,
  Warn,
  Error,
}

export function log(level: LogLevel, text: string): void {
  const start = begin(Ask.Log);
  writeByte(level);
  writeString(text.toWellFormed());
  tell(start);
}
