// Whether the fields have changed, which decides whether a step's undo is registered.
//
// A field has changed exactly if it is encoded differently, with its records sorted. To encode is dear, so the engine first
// compares the field with a copy. That nearly always finds no difference at all, or one that is certain to be stored.

import { writeValue } from "./codec.ts";
import { clone, differs, same } from "./engine.ts";
import { scene } from "./scene.ts";
import type { Schema } from "./schema.ts";
import { at, here, seek } from "./wire.ts";

export const enum Change {
  None,
  /** Such as another order of a record, or a member that its type lacks. The fields are stored, but need no undo. */
  OfForm,
  OfValue,
}

/** Nothing that is nested deeper can be stored. */
const DEPTH_MAX = 64;

const { hasOwn } = Object, { isArray } = Array;

/** The fields that the handler could have changed: those that it has assigned to, or whose objects it has in hand. */
const names: string[] = [];
/** A copy of each, in the same order. */
const copies: unknown[] = [];
export let hasCopies = false;
/** Where the engine says which members lead to a difference. */
const path: string[] = [];

/** Precedes any change to a field, which has this value. */
export function remember(name: string, value: unknown): void {
  if (hasCopies && names.includes(name)) return;
  hasCopies = true;
  copies[names.length] = typeof value === "object" ? copied(value) : value;
  names[names.length] = name;
}

export function forgetCopies(): void {
  hasCopies = false;
  names.length = copies.length = path.length = 0;
}

/** How the fields have changed since this last looked. Unless it `looksAgain`, the copies are not renewed. */
export function takeChange(fields: any, looksAgain: boolean): Change {
  let most = Change.None;
  for (let nth = 0; nth < names.length; nth++) {
    const name = names[nth], before = copies[nth], after = fields[name];
    if (before === after) continue;
    if (path.length > 0) path.length = 0;
    if (typeof before === "object" && !differs(before, after, path)) continue;
    if (most !== Change.OfValue) most = isCertain(name, before, after) || !encodeAlike(name, before, after) ? Change.OfValue : Change.OfForm;
    if (looksAgain) copies[nth] = copied(after);
    else if (most === Change.OfValue) break;
  }
  return most;
}

/** A copy in depth, which has only plain values. */
function copied(value: any, holders?: object[]): any {
  if (!isObject(value)) return value;
  const copy = clone(value);
  // A cycle is either not in its object's type, or fails the crank as it is stored.
  if (copy !== undefined || (holders ??= []).length > DEPTH_MAX || holders.includes(value)) return copy;
  const members: any = isArray(value) ? value.slice() : { ...value };
  for (const name of Object.keys(members)) members[name] = copied(members[name], [...holders, value]);
  return members;
}

/** Whether the difference at the end of the path is one of values, in a member that is stored whatever the others hold. */
function isCertain(field: string, before: any, after: any): boolean {
  let type: Schema | undefined = scene.type.stateSchema.properties![field];
  for (let depth = 0; isObject(before) && isObject(after); depth++) {
    if (isArray(before) && isArray(after) && before.length !== after.length) return true;
    const name = path[depth];
    if (name === undefined || (type = typeOfMember(type, name)) === undefined) return false;
    before = hasOwn(before, name) ? (before as any)[name] : undefined;
    after = hasOwn(after, name) ? (after as any)[name] : undefined;
  }
  return before !== after && (before != null || after != null) && !Object.is(before, after);
}

/** Nothing if the type lacks that member, or is a union. */
function typeOfMember(type: Schema, name: string): Schema | undefined {
  if (type === true) return type;
  if (type.$ref) return typeOfMember(scene.type.stateSchema.$defs![type.$ref.slice("#/$defs/".length)], name);
  if (type.anyOf) {
    const cases = type.anyOf.filter((it) => it === true || it.type !== "null");
    return cases.length === 1 ? typeOfMember(cases[0], name) : undefined;
  }
  if (type.properties && hasOwn(type.properties, name)) return type.properties[name];
  return type.prefixItems?.[Number(name)] ?? type.items ?? (type.additionalProperties || Object.values(type.patternProperties ?? {})[0]);
}

/** A value that does not fit its type is like no other. */
function encodeAlike(field: string, before: unknown, after: unknown): boolean {
  const codec = scene.type.fieldCodecs[field], start = here();
  scene.sortsRecords = true;
  try {
    writeValue(codec, { [field]: before }, "state");
    const middle = at;
    writeValue(codec, { [field]: after }, "state");
    return at - middle === middle - start && same(start, middle, middle - start);
  } catch {
    return false;
  } finally {
    scene.sortsRecords = false;
    seek(start);
  }
}

function isObject(value: unknown): value is object {
  "inline";
  return typeof value === "object" && value !== null;
}
