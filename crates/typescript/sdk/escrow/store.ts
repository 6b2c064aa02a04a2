// All that the protocol uses of the world: some maps of the part that is running, and the kernel.

import { branchId, homeId } from "../runtime/branch.ts";
import { type Codec, readStored, writeValue } from "../runtime/codec.ts";
import { writeText } from "../runtime/engine.ts";
import { compileKey, type KeyCodec, writeKey } from "../runtime/key.ts";
import { scene } from "../runtime/scene.ts";
import { noteChange } from "../runtime/state.ts";
import * as wire from "../runtime/wire.ts";
import { Table } from "../table.ts";
import { type Account, newAccount, wrap } from "./account.ts";
import { ACCOUNT, AMOUNT, COUNT, HEARD, type Heard, HELD, type Held, MESSAGE, type Message, PAGE, type Page, shortAccount, shortStatus, STATUS, type ToBranch, type ToHome } from "./formats.ts";
import { newStatus, type Status } from "./status.ts";

/** The method through which the parts of an actor talk. */
export const METHOD = "escrow";

/**
 * How many bytes of accounts one message may carry. Each counts as its name and `ACCOUNT_BYTES`. This is a sixteenth of
 * Rust's limit, since to move an account takes 310,000 fuel here. A full page then takes a third of what a crank may use.
 */
const PAGE_BYTES = 32 << 10;
const ACCOUNT_BYTES = 64;
/** The most that a branch's share of an account takes in a split, apart from its name. */
const SHARE_BYTES = 13;
/** What the messages of a split may have together. Sending that takes two fifths of a crank's fuel. */
const SENT_BYTES_MAX = 24 << 20;
/** The most that an amount takes in the result of a read, apart from its name. */
export const AMOUNT_BYTES = 13;

interface Rows {
  name: string;
  keyCodec: KeyCodec;
  valueCodec: Codec;
}

/** The accounts that own something. A view that reads them all pays for no other. */
const ACCOUNTS: Rows = { name: "escrow", keyCodec: compileKey({ type: "string" }), valueCodec: ACCOUNT };
/** Those that have only rights, holds or a recall. A row means nothing while the first map has the same asset. */
const EMPTY_ACCOUNTS: Rows = { ...ACCOUNTS, name: "escrow_empty" };
/** Its only row is under the key `false`. */
const STATUSES: Rows = { name: "escrow_status", keyCodec: compileKey({ type: "boolean" }), valueCodec: STATUS };
const HEARD_ROW: Rows = { ...STATUSES, name: "escrow_heard", valueCodec: HEARD };
const accountTables = [ACCOUNTS, EMPTY_ACCOUNTS].map((rows) => Object.assign(new Table<string, Partial<Account>>(), rows as object));
const PAGES: Rows = { name: "escrow_pages", keyCodec: compileKey({ type: "integer", format: "uint32" }), valueCodec: PAGE };
const pageTable = Object.assign(new Table<number, Page>(), PAGES as object);
const ENDED = { type: "integer", format: "uint64" } as const;
const MOVED: Rows = { name: "escrow_moved", keyCodec: compileKey({ prefixItems: [ENDED, { type: "string" }] }), valueCodec: AMOUNT };
const movedTable = Object.assign(new Table<[bigint, string], bigint>(), MOVED as object);
const NAMES: Rows = { name: "escrow_names", keyCodec: compileKey(ENDED), valueCodec: COUNT };
const HOLDS: Rows = { name: "escrow_holds", keyCodec: ACCOUNTS.keyCodec, valueCodec: HELD };
const holdTable = Object.assign(new Table<string, Held>(), HOLDS as object);

export function status(): Status | undefined {
  return get(STATUSES, false, newStatus());
}

export function setStatus(status: Status | undefined): void {
  put(STATUSES, false, status && shortStatus(status));
}

/** The account of an asset, which is empty if there is none. */
export function account(asset: string): Account {
  const account = newAccount();
  return get(ACCOUNTS, asset, account) ?? get(EMPTY_ACCOUNTS, asset, account) ?? account;
}

/** An empty account takes no row. */
export function setAccount(asset: string, account: Account): void {
  put(ACCOUNTS, asset, account.owned ? shortAccount(account) : undefined);
  if (!account.owned) put(EMPTY_ACCOUNTS, asset, account.outgoing || account.incoming || account.recall ? shortAccount(account) : undefined);
}

/** All that are not empty, in the order of their names, from this name on. */
export function* accounts(from = ""): Generator<[string, Account], void, undefined> {
  const [owning, empty] = accountTables.map((table) => table.entries({ from }));
  for (let one = owning.next().value, other = empty.next().value; one || other; ) {
    const [asset, account] = (!one || (other && precedes(other[0], one[0])) ? other : one)!;
    yield [asset, Object.assign(newAccount(), account)];
    if (one && one[0] === asset) one = owning.next().value;
    if (other && other[0] === asset) other = empty.next().value;
  }
}

/** The order of keys is that of code points, from which `<` differs only for surrogates. */
function precedes(one: string, other: string): boolean {
  if (byteLength(one) === one.length || byteLength(other) === other.length) return one < other;
  let at = 0;
  while (at < one.length && one[at] === other[at]) at++;
  return (one.codePointAt(at) ?? -1) < (other.codePointAt(at) ?? -1);
}

/** As many of the first accounts as fit in one message to so many receivers, and whether those are all. */
export function firstPage(receivers: number): [page: [string, Account][], isAll: boolean] {
  const page: [string, Account][] = [];
  let [bytes, sent] = [0, 0];
  for (const row of accounts()) {
    if (bytes >= PAGE_BYTES || sent >= SENT_BYTES_MAX) return [page, false];
    const nameBytes = byteLength(row[0]);
    bytes += nameBytes + ACCOUNT_BYTES;
    sent += (nameBytes + SHARE_BYTES) * receivers;
    page.push(row);
  }
  return [page, true];
}

/** The copies that a branch keeps of the pages that it has sent. */
export function pages(): Page[] {
  return pageTable.entries().map(([, page]) => page).toArray();
}

export function setPage(number: number, page: Page | undefined): void {
  put(PAGES, number, page);
}

/** All that merges have ever moved of an asset: from this branch, or to this home. Each actor of this name has its own sums. */
export function moved(ended: number, asset: string): bigint {
  return get<bigint>(MOVED, [BigInt(ended), asset]) ?? 0n;
}

/** Adds to that, and says whether this has brought it back to zero. */
export function addMoved(ended: number, asset: string, amount: bigint): boolean {
  if (amount === 0n) return false;
  const sum = wrap(moved(ended, asset) + amount);
  put(MOVED, [BigInt(ended), asset], sum || undefined);
  return sum === 0n;
}

/** Those sums, in the order of the assets' names, from this name on. */
export function movedFrom(ended: number, from: string): Iterable<[string, bigint]> {
  return movedTable.entries({ from: [BigInt(ended), from], until: [BigInt(ended + 1), ""] }).map(([key, amount]) => [key[1], amount]);
}

/** At a branch: the most that the assets which it owns, or has moved, take in the result of a read. */
export function nameBytes(ended: number): number {
  return get<number>(NAMES, BigInt(ended)) ?? 0;
}

export function setNameBytes(ended: number, bytes: number): void {
  put(NAMES, BigInt(ended), bytes || undefined);
}

/** Drops a branch's account, and counts what that owned as moved to the home. */
export function handOver(ended: number, asset: string, owned: bigint): void {
  setAccount(asset, newAccount());
  if (addMoved(ended, asset, owned)) setNameBytes(ended, Math.max(nameBytes(ended) - byteLength(asset) - AMOUNT_BYTES, 0));
}

export function heard(): Heard {
  return get(HEARD_ROW, false) ?? { split: 0, ended: 0 };
}

export function setHeard(heard: Heard): void {
  put(HEARD_ROW, false, heard);
}

/** The hold of this name, unless it has ended. */
export function hold(name: string): Held | undefined {
  return get(HOLDS, name);
}

export function setHold(name: string, held: Held | undefined): void {
  put(HOLDS, name, held);
}

/** The open holds of this part's tasks, in the order of their names, from this name on. */
export function holds(from: string): Iterable<[string, Held]> {
  return holdTable.entries({ from });
}

/** A name for a hold, which tells the kernel whose it is. */
export function newName(): string {
  const start = wire.begin(wire.Ask.Name);
  wire.ask(start);
  const name = wire.readString();
  wire.seek(start);
  return name;
}

export function sendHome(message: ToHome): void {
  send(homeId(scene.id), encode(message));
}

/** Sends a message to the branches on the kernels from `first` up to, but not including, `end`. */
export function sendBranches(first: number, end: number, message: ToBranch): void {
  const [home, argument] = [homeId(scene.id), encode(message)];
  for (let number = first; number < end; number++) send(branchId(home, number), argument);
}

export function setTimer(atMs: number, message: ToHome): void {
  const start = wire.begin(wire.Ask.SetTimer);
  wire.writeVarint(atMs);
  wire.writeString(METHOD);
  writeValue(MESSAGE, message, "message");
  wire.tell(start);
}

export { setBookkeeping } from "../runtime/wire.ts";

export function kernels(): number {
  const start = wire.begin(wire.Ask.Kernels);
  wire.ask(start);
  const count = wire.readVarint();
  wire.seek(start);
  return count;
}

/** The length of a text in UTF-8. */
export function byteLength(text: string): number {
  const start = wire.begin(), length = writeText(start, text);
  wire.seek(wire.skip(length));
  return length;
}

function encode(message: Message): Uint8Array {
  const start = wire.begin();
  writeValue(MESSAGE, message, "message");
  return wire.cut(start);
}

function send(id: string, argument: Uint8Array): void {
  const start = wire.begin(wire.Ask.Send);
  wire.writeString(scene.type.name);
  wire.writeString(id);
  wire.writeString(METHOD);
  wire.paste(argument);
  wire.tell(start);
}

function get<T>(rows: Rows, key: unknown, into?: T & object): T | undefined {
  const start = begin(wire.Ask.Get, rows, key);
  wire.ask(start);
  const value = wire.readByte() === 1 ? readStored(rows.valueCodec, rows.name, into) : undefined;
  wire.seek(start);
  return value;
}

function put(rows: Rows, key: unknown, value: object | bigint | number | undefined): void {
  const start = begin(wire.Ask.Put, rows, key);
  wire.writeByte(value === undefined ? 0 : 1);
  if (value !== undefined) writeValue(rows.valueCodec, value, "row");
  wire.tell(start);
  noteChange();
}

function begin(ask: wire.Ask, rows: Rows, key: unknown): number {
  const start = wire.begin(ask);
  wire.writeString(rows.name);
  writeKey(rows.keyCodec, key);
  return start;
}
