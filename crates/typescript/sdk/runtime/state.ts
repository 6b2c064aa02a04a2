// An actor's fields: read when a crank begins, and written back, if they changed, when it ends.
//
// Other deliveries change them while a task waits. So the task's `this` is emptied as it starts to wait and
// filled again as it resumes, and whatever objects were in it are frozen. A write through an old reference
// then throws, where it would otherwise be lost. A transaction stores the fields before each call, and the same happens to
// them only if a callee has called back and changed them.

import { Failure } from "../failure.ts";
import { fail } from "./blame.ts";
import { branchOf } from "./branch.ts";
import { Change, forgetCopies, hasCopies, remember, takeChange } from "./changes.ts";
import { writeValue } from "./codec.ts";
import type { Draft } from "./draft.ts";
import { bytes, same } from "./engine.ts";
import { checkPlain, freeze } from "./freeze.ts";
import { checkConflict, checkNoOpenAwait, guarded, isMarked, isOvertaken, isUnread, noteRead } from "./isolation.ts";
import type { Method } from "./registry.ts";
import { scene } from "./scene.ts";
import { readStored, writeStored } from "./stored.ts";
import { isTransaction } from "./transaction.ts";
import { Ask, at, begin, cut, ENTRY, here, paste, readByte, readVarint, seek, setBookkeeping, skip, tell, waive, withoutWaivers, writeVarint } from "./wire.ts";

const enum Standing {
  /** Its fields are written back. */
  Live,
  /** Its own handler has destroyed it, and can still read its fields in that crank. */
  Destroyed,
  /** It is a branch, or was destroyed before the handler resumed. */
  Absent,
}

/** What answers for a change to the fields that is made now, should the request fail. */
export const enum Cover {
  None,
  /** `ctx.keepOnFailure`. */
  Kept,
  /** `ctx.undoBy`. */
  Step,
}

export let cover = Cover.None;

/** Where the stored value's length is in the wire, or zero if there is none. */
let stored = 0;
/** Where the wire has the value itself. */
let beforeStart = 0;
let beforeLength = 0;
/** Whether a constructor is running. */
let isCreating = false;
/** Whether the handler has changed the fields since they were stored, if only in form. */
let isTouched = false;
/** Whether it has changed their values with an undo or a waiver, and whether with neither. */
let hasCoveredChange = false;
let hasBareChange = false;

/** The fields, and the handler's `this`, through which it reaches them. */
let fields: any;
let self: object | undefined;
let standing = Standing.Absent;

/** Goes up whenever a table may have changed. */
export let changes = 0;

export function noteChange(): void {
  "inline";
  changes++;
}

/** Hears where the entry has the root value: its length, or zero if there is none, and its end. */
export function notice(lengthAt: number, length: number, end: number): void {
  "inline";
  stored = lengthAt;
  beforeStart = end - (beforeLength = length);
}

export function isStored(): boolean {
  "inline";
  return stored !== 0;
}

/** Whether a branch is running. It has no fields and no tables, since a merge could not keep them. */
export function isBranch(): boolean {
  return scene.type.escrow !== undefined && branchOf(scene.id) !== undefined;
}

/** Whether an object is the handler's `this`, and not one that is still being constructed. */
export function isLoaded(actor: object): boolean {
  "inline";
  return actor === self || actor === fields;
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
  standing = stored === 0 && isBranch() ? Standing.Absent : Standing.Live;
  const actor = stored === 0 && standing === Standing.Live ? watched(initial(method.use === "reads")) : scene.type.blank;
  fields = actor.fields;
  if (stored !== 0) read();
  if (isOvertaken && standing === Standing.Live) guardIfOvertaken();
  return (self = method.use === "reads" && standing === Standing.Live ? fields : actor.proxy);
}

/** Fills the handler's `this` again. */
export function reload(): void {
  changes++;
  if (self === undefined) return;
  standing = stored === 0 ? Standing.Absent : Standing.Live;
  if (stored === 0) return;
  read();
  guardIfOvertaken();
  // Work that a constructor has left behind has the object itself, and may write to it unseen.
  if (self === fields) assumeWrite();
}

/** Runs a constructor, whose result becomes the actor. */
export function create(construct: () => object): void {
  if (stored !== 0 || isBranch()) throw new Failure(`${scene.type.name}/${scene.id} already exists`);
  checkConflict();
  isCreating = true;
  self = construct();
  isCreating = false;
  if (fields !== undefined && self !== fields && scene.type.tables.length > 0) {
    throw new TypeError("a constructor must return the actor that its `ctx.undoBy` or `ctx.keepOnFailure` has made");
  }
  adopt(self);
  noteRead();
  if (self !== fields) hasBareChange = true;
  fields = self;
  standing = Standing.Live;
}

/** Stores the fields as a crank ends. */
export function save(waits: boolean): void {
  if (hasCopies) noteChanges(false);
  if (standing !== Standing.Absent) store(waits);
}

/** Stores them before a transaction's call, since the callee may call back. The cursor may move. */
export function saveForCallee(): void {
  if (isCreating || cover !== Cover.None) {
    fail("violation", "a call cannot be awaited inside a constructor, `ctx.undoBy` or `ctx.keepOnFailure`: await it before or after");
  }
  if (hasCopies) noteChanges();
  if (stored !== 0 && !isTouched) return;
  const length = store(true);
  if (length >= 0) keepAsStored(at + 4, length);
  isTouched = hasCoveredChange = hasBareChange = false;
}

/**
 * Hears that a callee has called back. The actor's root value is at the cursor, which passes over it. The answer that it is in
 * began at `start`. Returns where the next ask may begin.
 */
export function hearOfCallback(start: number): number {
  changes++;
  const length = readByte() === 1 ? readVarint() : -1, value = length < 0 ? at : skip(length), rest = at;
  if (length < 0 ? stored === 0 : isAsStored(value)) return start;
  release();
  if (length < 0) stored = 0;
  else keepAsStored(value, length);
  const base = length < 0 ? start : at;
  seek(rest);
  reload();
  return base;
}

/** Moves a root value to the start of the wire, over the entry, which has been read. The cursor is left after it. */
function keepAsStored(value: number, length: number): void {
  seek((stored = ENTRY));
  writeVarint((beforeLength = length));
  bytes.copyWithin((beforeStart = skip(length)), value, value + length);
}

/** Returns the length of the value that it has stored, which is still in the wire, or -1. The changes must have been noted. */
function store(goesOn: boolean): number {
  if (standing !== Standing.Live || isOvertaken) return -1;
  // The fields that a crank is given may be a migration's result, which is not what is stored.
  const mayBeUnstored = scene.type.migratesFields && hasCopies;
  // To store what it has not changed would only lock the fields.
  if (isTransaction && stored !== 0 && !isTouched && !mayBeUnstored) return -1;
  const start = begin(Ask.SetRoot);
  // A getter could also hide a change that has no undo behind one that has.
  if (goesOn || hasCoveredChange) scene.onMember = checkPlain;
  writeStored(scene.type.state, fields, "state", isAsStored);
  scene.onMember = undefined;
  const length = at - start - 4;
  if (isAsStored(start + 4)) {
    if (hasBareChange && hasCoveredChange) showCancelledChange();
    else if (!mayBeUnstored) return seek(start), -1;
  }
  if (hasBareChange) return tell(start), length;
  if (hasCoveredChange) return waive(() => tell(start)), length;
  // A new actor or field is stored even if it is as it began: the call may have set those very values, and a later
  // version may begin with others. That is no effect of the handler's, which has nothing to undo if it fails.
  setBookkeeping(true);
  tell(start);
  setBookkeeping(false);
  return length;
}

/** If the two kinds of change have cancelled out, only one would be undone. The kernel sees no write of the same bytes, so others go first. */
function showCancelledChange(): void {
  const start = begin(Ask.SetRoot);
  writeVarint(0);
  tell(start);
}

/** Shows the kernel a change with no undo, as a step of its own, before a `destroy` with an undo or a waiver hides it. */
function showBareChange(): void {
  withoutWaivers(() => {
    const start = begin(Ask.SetRoot);
    writeValue(scene.type.state, fields, "state");
    tell(start);
    tell(begin(Ask.Step));
  });
}

/** Gives a test of whether the fields are still as they are now. Nothing if the handler has not touched them in this crank. */
export function rememberTouched(): (() => boolean) | undefined {
  if (!hasCopies) return undefined;
  const write = () => standing === Standing.Live && !isOvertaken && tryWrite(fields);
  const first = here(), seen = write() ? cut(first) : undefined;
  return () => {
    const start = here();
    if (!write()) return seen === undefined;
    const end = at, isSame = end - start === seen?.byteLength && (paste(seen), same(start, end, end - start));
    seek(start);
    return isSame;
  };
}

function tryWrite(values: object): boolean {
  const start = here();
  try {
    writeValue(scene.type.state, values, "state");
    return true;
  } catch {
    seek(start);
    return false;
  }
}

export function setCover(next: Cover): void {
  cover = next;
}

/** Notes whatever has changed in the fields since this was last done, under the present cover. A step is judged only as it ends. */
export function noteChanges(looksAgain = true): void {
  if (cover === Cover.Step || !takeOwnChange(looksAgain)) return;
  if (cover === Cover.Kept) hasCoveredChange = true;
  else hasBareChange = true;
}

/** Ends a step that has given this result. `register` hears whether it has changed the fields, and may throw. */
export function takeStep(result: unknown, register: (isChanged: boolean) => void): void {
  const isChanged = takeOwnChange(true), isMade = noteMade(result);
  try {
    register(isChanged || isMade);
  } catch (error) {
    hasBareChange ||= isChanged || isMade;
    throw error;
  }
  hasCoveredChange ||= isChanged;
}

/** In a constructor, a callback's change may be the actor that it has made. Says whether it is. */
export function noteMade(made: unknown): boolean {
  if (!isCreating || made === fields || !(made instanceof scene.type.class)) return false;
  if (scene.type.tables.length > 0) waive(() => adopt(made));
  fields = made;
  standing = Standing.Live;
  forgetCopies();
  rememberAll();
  return (hasCoveredChange = true);
}

/** Whether a value has changed since this last looked. The stored bytes cannot tell, since other code may have written them. */
function takeOwnChange(looksAgain: boolean): boolean {
  // A handler that is overtaken has changed nothing, or it would have met a conflict.
  const change = hasCopies && standing === Standing.Live && !isOvertaken ? takeChange(fields, looksAgain) : Change.None;
  if (change === Change.None) return false;
  if (isMarked) checkNoOpenAwait();
  isTouched = true;
  return change === Change.OfValue;
}

/** Lets go of the fields, as the handler starts to wait. */
export function release(): void {
  forgetCopies();
  isTouched = hasCoveredChange = hasBareChange = false;
  if (self !== undefined) scene.type.fields.forEach(letGo);
}

function letGo(name: string): void {
  if (!isOvertaken) freeze(fields[name]);
  fields[name] = undefined;
}

export function destroy(): void {
  checkNoOpenAwait();
  if (hasBareChange && cover !== Cover.None && standing === Standing.Live) showBareChange();
  tell(begin(Ask.Destroy));
  stored = 0;
  if (standing === Standing.Live) standing = Standing.Destroyed;
  changes++;
}

/** Fails if what is about to be written would belong to no actor, or is a conflict. A table may have been kept across a wait. */
export function checkAlive(): void {
  if (isOvertaken) checkConflict();
  if (isMarked) checkNoOpenAwait();
  if (standing === Standing.Live) return;
  if (self !== undefined) beginIfAbsent();
  if (standing === Standing.Destroyed) throw new TypeError("this actor was destroyed: write to it in a later message, or clear it without `destroy`");
}

/** Stands between a handler and its fields. */
const WATCH: ProxyHandler<any> = {
  get: (target, name: string, receiver) => (use(name) ? target[name] : Reflect.get(target, name, receiver)),
  has: (target, name: string) => (use(name), name in target),
  ownKeys: (target) => (noteRead(), Reflect.ownKeys(target)),
  getOwnPropertyDescriptor: (target, name: string) => (use(name), Reflect.getOwnPropertyDescriptor(target, name)),
  set(target, name: string, value, receiver) {
    if (!use(name)) return Reflect.set(target, name, value, receiver);
    checkAlive();
    remember(name, target[name]);
    target[name] = value;
    return true;
  },
  defineProperty: (target, name: string, property) => (use(name) && assumeWrite(), Reflect.defineProperty(target, name, property)),
  deleteProperty: (target, name: string) => (use(name) && assumeWrite(), Reflect.deleteProperty(target, name)),
};

function assumeWrite(): void {
  checkConflict();
  rememberAll();
}

function rememberAll(): void {
  for (const name of scene.type.fields) remember(name, fields[name]);
}

/**
 * Notes the use of a member, and says whether it is a field. A handler may well finish without its actor, so one that is
 * absent begins anew, if it can, only once a field or a table is used.
 */
function use(name: string): boolean {
  const isField = scene.type.isField[name];
  if (isField === undefined) return false;
  // A transaction locks each row by itself.
  if (isUnread && (isField || !isTransaction)) noteRead();
  if (standing === Standing.Absent) beginIfAbsent();
  const value = isField && fields[name];
  if (typeof value === "object" && value !== null && !isOvertaken) remember(name, value);
  return isField;
}

function beginIfAbsent(): void {
  if (standing !== Standing.Absent) return;
  Object.assign(fields, initial());
  standing = Standing.Live;
  guardIfOvertaken();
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

function guardIfOvertaken(): void {
  if (isOvertaken) for (const name of scene.type.fields) fields[name] = guarded(fields[name]);
}

/** Whether the value that has just been written there is the stored one. */
function isAsStored(value: number): boolean {
  return stored !== 0 && at - value === beforeLength && same(value, beforeStart, beforeLength);
}

function initial(isViewed = false): object {
  const { type, id } = scene;
  if (isBranch()) throw new Failure(`${type.name}/${id} is a branch, so it has no state but its escrow`);
  if (type.isConstructed) throw new Failure(`${type.name}/${id} does not exist`);
  const actor = new (type.class as new () => object)();
  adopt(actor, isViewed ? "viewed" : "begun");
  return actor;
}

/** Makes a new object's tables the actor's, with the rows that it was given. First rows are no effect of the handler's. */
function adopt(actor: any, how?: "viewed" | "begun"): void {
  for (const name of scene.type.tables) {
    if (!Object.hasOwn(actor, name)) continue;
    const table: { draft: Draft | undefined } = actor[name], { draft } = table;
    if (draft?.isEmpty === false) {
      draft.isViewed = how === "viewed";
      if (draft.isViewed) continue;
      if (how === "begun") setBookkeeping(true);
      draft.store();
      if (how === "begun") setBookkeeping(false);
    }
    table.draft = undefined;
    Reflect.deleteProperty(actor, name);
    Reflect.deleteProperty(actor, Symbol.for(name));
  }
}
