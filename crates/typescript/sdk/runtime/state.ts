// An actor's fields: read when a crank begins, and written back, if they changed, when it ends.
//
// Other deliveries change them while a task waits. So the task's `this` is emptied as it starts to wait and
// filled again as it resumes, and whatever objects were in it are frozen. A write through an old reference
// then throws, where it would otherwise be lost.

import { Failure } from "../failure.ts";
import { arms } from "./arms.ts";
import { branchOf } from "./branch.ts";
import { writeValue } from "./codec.ts";
import type { Draft } from "./draft.ts";
import { bytes, hasChanged, same } from "./engine.ts";
import { checkPlain, freeze } from "./freeze.ts";
import { checkConflict, guarded, isOvertaken, noteRead } from "./isolation.ts";
import type { Method } from "./registry.ts";
import { scene } from "./scene.ts";
import { type Change, copied, Difference, differenceOf } from "./snapshots.ts";
import { readStored, writeStored } from "./stored.ts";
import { Ask, at, begin, cut, paste, readByte, readVarint, seek, setBookkeeping, skip, tell, waive } from "./wire.ts";

const enum Standing {
  /** Its fields are written back. */
  Live,
  /** Its own handler has destroyed it, and can still read its fields in that crank. */
  Destroyed,
  /** It is a branch, or was destroyed before the handler resumed. */
  Absent,
}

/** The first byte of the ABI's constants of these names. No actor has so many fields that it would begin so. */
const AMBIGUOUS_ROOT = 0xba, AMBIGUOUS_SCALARS = 0xbb;

/** Where the stored value's length is in the wire, or zero if there is none. */
let stored = 0;
/** Where the wire has the fields as they were before this crank. */
let beforeStart = 0;
let beforeLength = -1;
/** Whether a constructor is running. */
let isCreating = false;
/** Whether they stand for other values, which a newer version has stored. To assign what is there is then a change. */
export let isAmbiguous = false;
let hasAmbiguousObject = false;
/** Whether the handler has given a field another value, since `takeChange` last looked. */
let isSet = false;
/** Whether it has assigned to a field in this crank, even the value that was there. */
let isAssigned = false;
/** Whether it has an object of the fields in hand, which it can change unseen. Only then are they compared. */
let isShared = false;
/** Whether this crank has changed them with an undo or a waiver, and whether with neither. */
let hasCoveredChange = false;
let hasBareChange = false;

/** The fields, and the handler's `this`, through which it reaches them. */
let fields: any;
let self: object | undefined;
let standing = Standing.Absent;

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
  isAmbiguous = stored !== 0 && (bytes[beforeStart] === AMBIGUOUS_ROOT || bytes[beforeStart] === AMBIGUOUS_SCALARS);
  if (isAmbiguous) hasAmbiguousObject = bytes[beforeStart] === AMBIGUOUS_ROOT;
}

export function isStored(): boolean {
  return stored !== 0;
}

/** Whether a branch is running. It has no fields and no tables, since a merge could not keep them. */
export function isBranch(): boolean {
  return scene.type.escrow !== undefined && branchOf(scene.id) !== undefined;
}

/** Whether an object is the handler's `this`, and not one that is still being constructed. */
export function isLoaded(actor: object): boolean {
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
  if (standing === Standing.Live) guardIfOvertaken();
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
  isSet = self !== fields;
  fields = self;
  standing = Standing.Live;
}

export function save(waits: boolean): void {
  if (standing === Standing.Destroyed && hasBareChange && scene.type.escrow === undefined) return destroyBare();
  if (standing !== Standing.Live || isOvertaken) return;
  noteBare();
  if (isAmbiguous && !isAssigned && !(isShared && (hasAmbiguousObject || hasBareChange || hasCoveredChange))) return;
  const start = begin(Ask.SetRoot);
  // A getter could also hide a change that has no undo behind one that has.
  if (waits || hasCoveredChange) scene.onMember = checkPlain;
  writeStored(scene.type.state, fields, "state", isAsStored);
  scene.onMember = undefined;
  // The fields that a crank is given may be a migration's result, which is not what is stored.
  const mayBeUnstored = scene.type.migratesFields && (isAssigned || isShared);
  // Even if the two kinds of change have cancelled out, only one of them would be undone.
  if (isAsStored(start + 4) && !mayBeUnstored && !(hasBareChange && hasCoveredChange)) return seek(start);
  if (hasBareChange) return tell(start);
  if (hasCoveredChange) return waive(() => tell(start));
  // A new actor or field is stored even if it is as it began: the call may have set those very values, and a later
  // version may begin with others. That is no effect of the handler's, which has nothing to undo if it fails.
  setBookkeeping(true);
  tell(start);
  setBookkeeping(false);
}

/** Shows the kernel a change with no undo that came before a `destroy` with one. */
function destroyBare(): void {
  const start = begin(Ask.SetRoot);
  writeValue(scene.type.state, fields, "state");
  tell(start);
  destroy();
}

/** What the fields were at some moment of this crank. Their objects are copied only once the handler gets one in hand. */
export type Snapshot = Record<string, unknown>;

/** The fields whose objects the handler has in hand, each with its latest copy. */
let lent: Snapshot | undefined;
/** Whether those may have changed since. */
let areCopiesStale = true;
/** The snapshots of the step under way. */
let snapshots: Snapshot[] | undefined;

/** Nothing if there are no fields. Whatever has changed in them must have been noted. */
export function snapshot(): Snapshot | undefined {
  if (standing !== Standing.Live || isOvertaken) return undefined;
  if (areCopiesStale) for (const name in lent) lent[name] = copied(fields[name]);
  areCopiesStale = false;
  const taken = { __proto__: null, ...fields, ...lent };
  (snapshots ??= []).push(taken);
  return taken;
}

/** The result gives `base` twice, with the old and the new values of the fields that have been assigned to since, if any have. */
export function watchAssignments(base: Snapshot): () => Change | undefined {
  const before = { ...fields };
  return () => {
    const names = scene.type.fields.filter((name) => !Object.is(before[name], fields[name]));
    if (names.length === 0) return undefined;
    const change: Change = [{ __proto__: null, ...base }, { __proto__: null, ...base }];
    for (const name of names) {
      change[0][name] = before[name];
      change[1][name] = fields[name];
    }
    snapshots!.push(...change);
    // The step may yet put the old values back, which is then a change of its own.
    isSet = true;
    return change;
  };
}

/** Ends a step. */
export function dropSnapshots(): void {
  snapshots = undefined;
}

/** What the changes between these pairs of snapshots come to. */
export function difference(stretches: Change[]): Difference {
  if (stretches.length === 0) return Difference.None;
  if ((isAmbiguous && isAssigned) || stretches.some((it) => it.includes(undefined))) return Difference.Certain;
  // The usual step is judged at a glance.
  const [before, after] = stretches[0];
  const differs = (name: string) => typeof after[name] !== "object" && before[name] !== after[name] && !Object.is(before[name], after[name]);
  return stretches.length === 1 && scene.type.fields.some(differs) ? Difference.Certain : differenceOf(scene.type.stateSchema, stretches);
}

/** Gives a test of whether the fields are still as they are now. Nothing if the handler has not touched them in this crank. */
export function rememberTouched(): (() => boolean) | undefined {
  if (!isAssigned && !isShared) return undefined;
  const write = () => standing === Standing.Live && !isOvertaken && tryWrite(fields);
  const first = begin(), seen = write() ? cut(first) : undefined;
  return () => {
    const start = begin();
    if (!write()) return seen === undefined;
    const end = at, isSame = end - start === seen?.byteLength && (paste(seen), same(start, end, end - start));
    seek(start);
    return isSame;
  };
}

function tryWrite(values: object): boolean {
  const start = begin();
  try {
    writeValue(scene.type.state, values, "state");
    return true;
  } catch {
    seek(start);
    return false;
  }
}

/** Whatever has changed in the fields since they were last noted has no undo. Nor has an earlier change, if its undo `isLost`. */
export function noteBare(isLost = false): void {
  if ((standing === Standing.Live && takeChange()) || isLost) hasBareChange = true;
}

/**
 * Whatever has changed needs no undo, or gets one from `register`, which may throw. In a constructor, the change is the actor
 * that was just `made`.
 */
export function noteCovered(made?: unknown, register?: (isChanged: boolean) => void): void {
  const isMade = isCreating && made instanceof scene.type.class;
  if (isMade) {
    if (scene.type.tables.length > 0) waive(() => adopt(made));
    hasChanged((fields = made));
    isShared = true;
    for (const name of scene.type.fields) share(name, made);
    areCopiesStale = true;
  }
  const isChanged = isMade || (standing === Standing.Live && takeChange());
  try {
    register?.(isChanged);
  } catch (error) {
    hasBareChange ||= isChanged;
    throw error;
  }
  hasCoveredChange ||= isChanged;
}

/** Whether the fields have changed since this last looked. The stored bytes cannot tell, since other code may have written them. */
function takeChange(): boolean {
  // A handler that is overtaken has changed nothing, or it would have met a conflict.
  const isChanged = !isOvertaken && ((isShared && hasChanged(fields)) || isSet);
  isSet = false;
  areCopiesStale ||= isChanged;
  return isChanged;
}

/** Lets go of the fields, as the handler starts to wait. */
export function release(): void {
  if (isShared) hasChanged(undefined);
  lent = undefined;
  isSet = isAssigned = isShared = hasCoveredChange = hasBareChange = false;
  if (self !== undefined) scene.type.fields.forEach(letGo);
}

function letGo(name: string): void {
  if (!isOvertaken) freeze(fields[name]);
  fields[name] = undefined;
}

export function destroy(): void {
  tell(begin(Ask.Destroy));
  stored = 0;
  isAmbiguous = false;
  if (standing === Standing.Live) standing = Standing.Destroyed;
  changes++;
}

/** Fails if what is about to be written would belong to no actor, or is a conflict. A table may have been kept across a wait. */
export function checkAlive(): void {
  checkConflict();
  if (self !== undefined) beginIfAbsent();
  if (standing === Standing.Destroyed) throw new TypeError("this actor was destroyed: write to it in a later message, or clear it without `destroy`");
}

/** Stands between a handler and its fields. */
const WATCH: ProxyHandler<any> = {
  get: (target, name: string, receiver) => (use(name) ? (arms === undefined ? target[name] : arms.lend(name, target[name])) : Reflect.get(target, name, receiver)),
  has: (target, name: string) => (use(name), name in target),
  getOwnPropertyDescriptor: (target, name: string) => (use(name), Reflect.getOwnPropertyDescriptor(target, name)),
  set(target, name: string, value, receiver) {
    if (!use(name)) return Reflect.set(target, name, value, receiver);
    checkAlive();
    arms?.write(name);
    share(name, value);
    isAssigned = true;
    if (isAmbiguous || (!isShared && !Object.is(target[name], value))) isSet = true;
    return Reflect.set(target, name, value);
  },
  defineProperty: (target, name: string, property) => (use(name) && assumeWrite(), Reflect.defineProperty(target, name, property)),
  deleteProperty: (target, name: string) => (use(name) && assumeWrite(), Reflect.deleteProperty(target, name)),
};

function assumeWrite(): void {
  checkConflict();
  for (const name of scene.type.fields) share(name, fields);
}

/** Precedes the handler's having this value of a field in hand. */
function share(name: string, value: unknown): void {
  if (typeof value !== "object" || value === null || name in (lent ??= { __proto__: null })) return;
  const present = fields[name], copy = (lent[name] = snapshots && copied(present));
  if (snapshots === undefined) areCopiesStale = true;
  else for (const taken of snapshots) if (taken[name] === present) taken[name] = copy;
  if (!isShared) hasChanged(fields);
  isShared = true;
}

/**
 * Notes the use of a member, and says whether it is a field. A handler may well finish without its actor, so one that is
 * absent begins anew, if it can, only once a field or a table is used.
 */
function use(name: string): boolean {
  const isField = scene.type.isField[name];
  if (isField === undefined) return false;
  noteRead();
  if (standing === Standing.Absent) beginIfAbsent();
  const value = isField && fields[name];
  if (typeof value === "object") share(name, value);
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
  return at - value === beforeLength && same(value, beforeStart, beforeLength);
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
