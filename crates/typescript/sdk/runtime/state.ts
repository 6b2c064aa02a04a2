// An actor's fields: read when a crank begins, and written back, if they changed, when it ends.
//
// Other deliveries change them while a task waits. So the task's `this` is emptied as it starts to wait and
// filled again as it resumes, and whatever objects were in it are frozen. A write through an old reference
// then throws, where it would otherwise be lost. So does a write over a change that the task has not read.

import { Failure } from "../failure.ts";
import { branchOf } from "./branch.ts";
import { readStored, writeValue } from "./codec.ts";
import { digest, same } from "./engine.ts";
import { digestOf, FieldReadings, RowReadings, unnoted } from "./readings.ts";
import type { Method } from "./registry.ts";
import { scene } from "./scene.ts";
import { Ask, at, begin, readByte, readVarint, seek, setBookkeeping, skip, tell } from "./wire.ts";

const enum Standing {
  /** Its fields are written back. */
  Live,
  /** Its own handler has destroyed it, and can still read its fields in that crank. */
  Destroyed,
  /** It is a branch, or was destroyed before the handler resumed. */
  Absent,
}

/** Where the stored value's length is in the wire, or zero if there is none. */
let stored = 0;
/** Where the wire has the fields as they were before this crank. */
let beforeStart = 0;
let beforeLength = -1;
/**
 * What stands in for that: the digest of the fields as this crank found them, if that is not what is stored, or as it has stored them.
 * The wire has no room for another copy.
 */
let first: string | undefined;
/** Stands for fields that could not be stored as they are. */
const UNFIT = "unfit";
let isBeginning = false;
/** Whether the handler has set a field since this crank last stored them, and whether it has an object of theirs, which it can change unseen. */
let isSet = false;
let isShared = false;

/** The fields, and the handler's `this`, through which it reaches them. */
let fields: any;
let self: object | undefined;
let standing = Standing.Absent;
let rewrites: string[] | undefined;
let mayRewrite: string[] | undefined;

const fieldsRead = new FieldReadings((name: string) => digestOf(scene.type.fields.get(name)!, fields[name]));
export const rowsRead = new RowReadings();
/** The latest rows that the handler may write again. They take no room from those that it has read. */
export const rowsWritten = new RowReadings("latest");

/** Goes up whenever a table may have changed. */
export let changes = 0;

export function noteChange(): void {
  changes++;
}

/** Passes over the root value in the entry. */
export function notice(): void {
  stored = readByte() === 1 ? at : 0;
  beforeLength = stored === 0 ? -1 : readVarint();
  if (stored !== 0) beforeStart = skip(beforeLength);
}

export function isStored(): boolean {
  return stored !== 0;
}

/** Whether a branch is running. It has no fields and no tables, since a merge could not keep them. */
export function isBranch(): boolean {
  return scene.type.splitAbove !== undefined && branchOf(scene.id) !== undefined;
}

/** Whether an object is the handler's `this`, and not one that is still being constructed. */
export function isLoaded(actor: object): boolean {
  return actor === self;
}

/** Whether a handler has its actor, so that an object which is being constructed is a second one. */
export function hasActor(): boolean {
  return self !== undefined && standing === Standing.Live;
}

/** Whether the handler may write, and so what it reads is watched. */
export function isWatched(): boolean {
  return self !== fields;
}

/** Whether what the handler writes to a field or a table counts as read, since it keeps that value to write it again. */
export function isRewritten(name: string): boolean {
  return rewrites !== undefined && rewrites.includes(name);
}

export function mayBeRewritten(name: string): boolean {
  return mayRewrite !== undefined && mayRewrite.includes(name);
}

/** An actor's fields, and what its handlers are given in their place. */
export interface Watched {
  fields: object;
  proxy: object;
}

export function watched(fields: object): Watched {
  return { fields, proxy: new Proxy(fields, WATCH) };
}

/** The actor, for a handler that is starting. A view can neither wait nor write, so it is not watched. */
export function load(method: Method): object {
  ({ rewrites, mayRewrite } = method);
  standing = stored === 0 && isBranch() ? Standing.Absent : Standing.Live;
  const actor = stored === 0 && standing === Standing.Live ? watched(initial()) : scene.type.blank;
  fields = actor.fields;
  if (stored !== 0) read();
  if (stored !== 0 && method.use !== "reads") noteEncoding();
  return (self = method.use === "reads" && standing === Standing.Live ? fields : actor.proxy);
}

/** Fills the handler's `this` again. */
export function reload(): void {
  changes++;
  if (self === undefined) return;
  standing = stored === 0 ? Standing.Absent : Standing.Live;
  if (stored === 0) return;
  read();
  noteEncoding();
}

/** Runs a constructor, whose result becomes the actor. */
export function create(construct: () => object): void {
  if (stored !== 0 || isBranch()) throw new Failure(`${scene.type.name}/${scene.id} already exists`);
  self = fields = construct();
  standing = Standing.Live;
}

export function save(): void {
  if (standing !== Standing.Live) return;
  const start = begin(Ask.SetRoot);
  writeValue(scene.type.state, fields, "state");
  if (first === undefined ? !isAsStored(start + 4) : digestFrom(start + 4) !== first) return tell(start);
  if (first === undefined && stored !== 0) return seek(start);
  // A new actor or field is stored even if it is as it began: the call may have set those very values, and a later
  // version may begin with others. That is no effect of the handler's, which has nothing to undo if it fails.
  setBookkeeping(true);
  tell(start);
  setBookkeeping(false);
}

/** Stores the fields in the middle of a crank, unless they are half changed and do not fit their types. */
export function saveSoFar(): void {
  if (standing !== Standing.Live || !isWatched() || !(isSet || isShared)) return;
  const start = begin();
  try {
    writeValue(scene.type.state, fields, "state");
  } catch {
    return seek(start);
  }
  const now = digestFrom(start + 3);
  seek(start);
  if (now !== first) save();
  first = now;
  isSet = false;
}

/** Lets go of the fields, as the handler starts to wait. */
export function release(): void {
  first = undefined;
  isSet = isShared = false;
  if (self === undefined) return;
  if (standing === Standing.Destroyed) [fieldsRead, rowsRead, rowsWritten].forEach((readings) => readings.forget());
  unnoted(sealAndFreeze);
  scene.type.fields.forEach(letGo);
  passed = undefined;
}

function sealAndFreeze(): void {
  fieldsRead.seal();
  rowsRead.seal();
  if (mayRewrite !== undefined) rowsWritten.seal();
  scene.type.fields.forEach((_, name) => freeze(fields[name]));
}

function letGo(_: unknown, name: string): void {
  fields[name] = undefined;
}

/** Runs work that leaves the actor alone, even one that is absent. `give` has the last word on what it finds in a field. */
export function aside(give: (name: string, value: unknown) => unknown, work: () => void): void {
  const realStanding = standing;
  const real = [...scene.type.fields.keys()].map((name) => [name, Object.getOwnPropertyDescriptor(fields, name)] as const);
  for (const [name, was] of real) {
    if (was?.get === undefined) Reflect.defineProperty(fields, name, { get: () => give(name, was?.value), set() {}, configurable: true });
  }
  standing = Standing.Live;
  unnoted(work);
  standing = realStanding;
  for (const [name, was] of real) was === undefined ? delete fields[name] : Reflect.defineProperty(fields, name, was);
}

export function destroy(): void {
  tell(begin(Ask.Destroy));
  stored = 0;
  if (standing === Standing.Live) standing = Standing.Destroyed;
  changes++;
}

/** Fails if what is about to be written would belong to no actor. A table may have been kept across a wait. */
export function checkAlive(): void {
  if (self !== undefined && !isBeginning) beginIfAbsent();
  if (standing === Standing.Destroyed) throw new TypeError("this actor was destroyed: write to it in a later message, or clear it without `destroy`");
}

/** Stands between a handler and its fields. */
const WATCH: ProxyHandler<any> = {
  get(target, name: string, receiver) {
    if (!isField(name)) return Reflect.get(target, name, receiver);
    fieldsRead.note(name);
    return share(Reflect.get(target, name, receiver));
  },
  set(target, name: string, value, receiver) {
    if (!isField(name)) return Reflect.set(target, name, value, receiver);
    checkAlive();
    fieldsRead.checkWrite(name, value === undefined);
    if (isRewritten(name)) fieldsRead.note(name);
    isSet = true;
    return Reflect.set(target, name, share(value));
  },
  deleteProperty(target, name: string) {
    if (isField(name)) fieldsRead.checkWrite(name, true);
    isSet = true;
    return Reflect.deleteProperty(target, name);
  },
};

function share(value: unknown): unknown {
  if (typeof value === "object" && value !== null) isShared = true;
  return value;
}

/** A handler may well finish without its actor. One that is absent begins anew, if it can, only once a field or a table is used. */
function isField(name: string): boolean {
  const { type } = scene, isField = type.fields.has(name);
  if (standing === Standing.Absent && (isField || type.tables.includes(name))) beginIfAbsent();
  return isField;
}

function beginIfAbsent(): void {
  if (standing !== Standing.Absent) return;
  // Its first values may come with rows.
  isBeginning = true;
  try {
    Object.assign(fields, initial());
  } finally {
    isBeginning = false;
  }
  standing = Standing.Live;
}

function read(): void {
  const resume = at;
  seek(stored);
  try {
    readStored(scene.type.state, "state", fields);
  } finally {
    seek(resume);
  }
}

/** Other code may have stored the same values with other bytes. To store them in ours would be no change. */
function noteEncoding(): void {
  const start = begin();
  try {
    writeValue(scene.type.state, fields, "state");
    if (!isAsStored(start + 3)) first = digestFrom(start + 3);
  } catch {
    // An upgrade may have made them too large, and this handler may make them smaller.
    first = UNFIT;
  }
  seek(start);
}

/** Whether the value that has just been written there is the stored one. */
function isAsStored(value: number): boolean {
  return at - value === beforeLength && same(value, beforeStart, beforeLength);
}

function digestFrom(value: number): string {
  return digest(value, at - value);
}

function initial(): object {
  const { type, id } = scene;
  if (isBranch()) throw new Failure(`${type.name}/${id} is a branch, so it has no state but its escrow`);
  if (type.isConstructed) throw new Failure(`${type.name}/${id} does not exist`);
  const made = new (type.class as new () => object)(), start = begin();
  writeValue(type.state, made, "state");
  first = digestFrom(start + 3);
  seek(start);
  return made;
}

/** An object that is frozen may have been frozen by its author, and not in depth. These have been looked into. */
let passed: Set<object> | undefined;

function freeze(value: any): void {
  // Bytes are never stored, and cannot be frozen.
  if (typeof value !== "object" || value === null || ArrayBuffer.isView(value)) return;
  if (Object.isFrozen(value)) {
    if ((passed ??= new Set()).has(value)) return;
    passed.add(value);
  }
  if (Array.isArray(Object.freeze(value))) return value.forEach(freeze);
  // A member is stored even if it is inherited.
  for (const name in value) freeze(value[name]);
}
