// An actor's fields: read when a crank begins, and written back, if they changed, when it ends.
//
// Other deliveries change them while a task waits. So the task's `this` is emptied as it starts to wait and
// filled again as it resumes, and whatever objects were in it are frozen. A write through an old reference
// then throws, where it would otherwise be lost.

import { Failure } from "../failure.ts";
import { branchOf } from "./branch.ts";
import { readStored, writeValue } from "./codec.ts";
import { bytes, same } from "./engine.ts";
import { scene } from "./scene.ts";
import { Ask, at, begin, readByte, readVarint, seek, skip, tell, VARIED } from "./wire.ts";

/** Where the stored value's length is in the wire, or zero if there is none. */
let stored = 0;
/** The bytes that need no writing: those stored, or else those of an actor that is still as it began. */
let unchangedStart = 0;
let unchangedLength = -1;

/** The `this` of the handler. */
let self: any;
/** Whether the actor has been destroyed under the handler, or is a branch. Its fields must then not be written back. */
let isVoid = false;

/** Goes up whenever a table may have changed. */
export let changes = 0;

export function noteChange(): void {
  changes++;
}

/** An actor with rows is stored, or a later version would take it for a new one. */
export function noteRow(): void {
  changes++;
  if (stored === 0) unchangedLength = -1;
}

/** Passes over the root value in the entry. */
export function notice(): void {
  stored = readByte() === 1 ? at : 0;
  unchangedLength = stored === 0 ? -1 : readVarint();
  if (stored !== 0) unchangedStart = skip(unchangedLength);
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

/** The actor, for a handler that is starting. */
export function load(): object {
  const { type } = scene;
  if (stored !== 0) return (self = read(Object.create(type.class.prototype)));
  if (isBranch()) {
    isVoid = true;
    return (self = withoutState(Object.create(type.class.prototype)));
  }
  if (type.isConstructed) throw missing();
  return (self = initial());
}

/** Fills the handler's `this` again. */
export function reload(): void {
  changes++;
  if (self === undefined) return;
  const { type } = scene;
  if (isVoid) for (const name of [...type.fields, ...type.tables]) delete self[name];
  isVoid = stored === 0 && (type.isConstructed || isBranch());
  if (isVoid) {
    withoutState(self);
  } else if (stored === 0) {
    Object.assign(self, initial());
  } else {
    read(self);
  }
}

/** Runs a constructor, whose result becomes the actor. */
export function create(construct: () => object): void {
  if (stored !== 0 || isBranch()) throw new Failure(`${scene.type.name}/${scene.id} already exists`);
  self = construct();
}

export function save(): void {
  if (self === undefined || isVoid) return;
  const start = begin(Ask.SetRoot);
  writeValue(scene.type.state, self, "state");
  const value = start + 4;
  if (at - value === unchangedLength && same(value, unchangedStart, unchangedLength)) seek(start);
  else tell(start);
}

/** Lets go of the fields, as the handler starts to wait. */
export function release(): void {
  if (self === undefined) return;
  const { fields } = scene.type;
  for (let index = 0; index < fields.length; index++) {
    if (isVoid && Object.getOwnPropertyDescriptor(self, fields[index])?.get) continue;
    freeze(self[fields[index]]);
    self[fields[index]] = undefined;
  }
}

export function destroy(): void {
  tell(begin(Ask.Destroy));
  stored = 0;
  isVoid = true;
  changes++;
}

/** Has each use of a field or a table throw. A handler may well finish without them. */
function withoutState(actor: object): object {
  const refuse = () => {
    throw missing();
  };
  for (const name of [...scene.type.fields, ...scene.type.tables]) {
    Object.defineProperty(actor, name, { get: refuse, set: refuse, configurable: true });
  }
  return actor;
}

function read(into: object): object {
  const resume = at;
  seek(stored);
  try {
    return readStored(scene.type.state, "state", into);
  } finally {
    seek(resume);
  }
}

/** Its bytes stay in the wire for the rest of the crank, unless it must be stored: it has rows, or would not be made the same again. */
function initial(): object {
  const changesBefore = changes;
  bytes[VARIED] = 0;
  const made = new (scene.type.class as new () => object)();
  if (bytes[VARIED] === 1 || changes !== changesBefore) return made;
  unchangedStart = at + 3;
  writeValue(scene.type.state, made, "state");
  unchangedLength = at - unchangedStart;
  return made;
}

function freeze(value: any): void {
  if (typeof value !== "object" || value === null || Object.isFrozen(value)) return;
  for (const member of Object.values(Object.freeze(value))) if (typeof member === "object") freeze(member);
}

function missing(): Failure {
  const why = isBranch() ? "is a branch, so it has no state but its escrow" : "does not exist";
  return new Failure(`${scene.type.name}/${scene.id} ${why}`);
}
