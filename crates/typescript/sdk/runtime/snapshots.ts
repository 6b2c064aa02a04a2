// What a step's own changes to the fields come to. The kernel asks the same of rows, in `outline/difference.rs`.

import { clone, differs } from "./engine.ts";
import type { Schema } from "./schema.ts";

/** Whether a step has changed something. The greatest of its parts' answers is its own. */
export const enum Difference {
  None,
  /** Only the app's author could say: a record has another order, or changes around a kept one may have cancelled out. */
  Doubtful,
  Certain,
}

/** A value before and after one stretch of a step. Whatever happened between two stretches is kept. */
export type Change = [before: any, after: any];

type Root = Exclude<Schema, true>;

/** Nothing that is nested deeper can be stored. */
const DEPTH_MAX = 64;

const { keys, hasOwn } = Object, { isArray } = Array;

/** A copy in depth, which has only plain values. */
export function copied(value: any, holders?: object[]): any {
  if (typeof value !== "object" || value === null) return value;
  const copy = clone(value);
  // A cycle is either not in its object's type, or fails the crank as it is stored.
  if (copy !== undefined || (holders ??= []).length > DEPTH_MAX || holders.includes(value)) return copy;
  const members = isArray(value) ? value.slice() : { ...value };
  for (const name of keys(members)) members[name] = copied(members[name], [...holders, value]);
  return members;
}

/** What these changes to copies of this type come to. */
export function differenceOf(root: Root, all: Change[]): Difference {
  if (all.length > 1) all = joined(all);
  return (all.length === 1 ? atFirstDifference(root, all[0]) : undefined) ?? inFull(root, all);
}

/** The usual step is judged by that alone. */
function atFirstDifference(root: Root, change: Change): Difference | undefined {
  let before = change[0], after = change[1], types: Schema[] = [root];
  const path: string[] = [];
  if (!differs(before, after, path)) return Difference.None;
  for (let depth = 0; depth < path.length; depth++) {
    types = typesOfMember(root, types, path[depth], !isArray(before));
    before = memberOf(before, path[depth]);
    after = memberOf(after, path[depth]);
  }
  return types.length > 0 && before !== after && (typeof before !== "object" || typeof after !== "object") ? Difference.Certain : undefined;
}

function inFull(root: Root, all: Change[]): Difference {
  // The stack has room for only a few frames at each level of a value, so the parts wait in a list.
  const left: [types: Schema[], changes: Change[], isPooled: boolean][] = [[[root], all, false]];
  let most = Difference.None;
  while (left.length > 0 && most !== Difference.Certain) {
    const [types, stretches, isPooled] = left.pop()!, changes = isPooled ? stretches : joined(stretches);
    if (changes.length === 0) continue;
    const values = changes.flat(), isObjects = values.every(isObject);
    if (!isObjects && !(values.every(isArray) && changes.every(([before, after]) => before.length === after.length))) {
      most = Math.max(most, changes.length === 1 && !isPooled ? Difference.Certain : ofSum(changes, values));
    } else if (!isObjects && (isPooled || changes.length > 1)) {
      // After a kept change to a list, nothing says which item is which. Only a sum over all of them can show a change.
      most = Difference.Doubtful;
      left.push([...pooled(root, types, changes), true]);
    } else {
      for (const name of changedNames(changes)) {
        // A member that the type lacks is not stored.
        const own = typesOfMember(root, types, name, isObjects);
        const members = changes.map(([before, after]): Change => [memberOf(before, name), memberOf(after, name)]);
        if (own.length > 0) left.push([own, isPooled ? members.filter((it) => differs(it[0], it[1], [])) : members, isPooled]);
      }
      // An object's members come back in the order of its type, and a record's as they were stored.
      if (isObjects && types.some(isRecord) && changes.some(isTurned)) most = Difference.Doubtful;
    }
  }
  return most;
}

/** The changes to all the items of a list, and what those items can be. */
function pooled(root: Root, types: Schema[], changes: Change[]): [Schema[], Change[]] {
  const own = new Set<Schema>(), items: Change[] = [];
  for (const [before, after] of changes) {
    for (const index of changedNames([[before, after]])) {
      for (const type of typesOfMember(root, types, index, false)) own.add(type);
      items.push([before[index], after[index]]);
    }
  }
  return [[...own], items];
}

/** What changes to a number, or to the length of a list, add up to. Any others may have cancelled out. */
function ofSum(changes: Change[], values: any[]): Difference {
  if (values.every((it) => typeof it === "bigint" || Number.isSafeInteger(it))) {
    return changes.reduce((sum, [before, after]) => sum + BigInt(after) - BigInt(before), 0n) === 0n ? Difference.None : Difference.Certain;
  }
  const size = (value: any): number => (isArray(value) ? value.length : typeof value === "number" ? value : NaN);
  const growth = changes.reduce((sum, [before, after]) => sum + (size(after) - size(before)), 0);
  const rounding = values.reduce((sum, it) => sum + Math.abs(size(it)) * 1e-12, 0);
  return Math.abs(growth) > rounding ? Difference.Certain : Difference.Doubtful;
}

/** Makes one of two changes that nothing came between, and leaves out those that change nothing. */
function joined(changes: Change[]): Change[] {
  const all: Change[] = [];
  for (const [start, after] of changes) {
    const before = all.length > 0 && !differs(all.at(-1)![1], start, []) ? all.pop()![0] : start;
    if (differs(before, after, [])) all.push([before, after]);
  }
  return all;
}

function changedNames(changes: Change[]): Set<string> {
  const names = new Set<string>();
  for (const [before, after] of changes) {
    for (const name in before) if (before[name] !== after[name] && differs(before[name], memberOf(after, name), [])) names.add(name);
    for (const name in after) if (!hasOwn(before, name)) names.add(name);
  }
  return names;
}

function isTurned([before, after]: Change): boolean {
  const order = (record: any) => JSON.stringify(keys(record).filter((name) => record[name] !== undefined));
  return JSON.stringify(keys(before)) !== JSON.stringify(keys(after)) && order(before) !== order(after);
}

function memberOf(holder: any, name: string): unknown {
  return hasOwn(holder, name) ? holder[name] : undefined;
}

/** What a member of a value of any of these types can be. Neither list has a reference or a union. */
function typesOfMember(root: Root, types: Schema[], name: string, isOfObject: boolean): Schema[] {
  const all: Schema[] = [];
  for (let nth = 0; nth < types.length; nth++) {
    const type = types[nth];
    if (type === true) return [type];
    if (!isOfObject) addCases(root, type.prefixItems?.[Number(name)] ?? type.items, all);
    else if (type.properties && hasOwn(type.properties, name)) addCases(root, type.properties[name], all);
    else addCases(root, type.additionalProperties || Object.values(type.patternProperties ?? {})[0], all);
  }
  return all;
}

function addCases(root: Root, type: Schema | undefined, all: Schema[]): void {
  if (!type || all.includes(type)) return;
  if (type !== true && type.$ref) addCases(root, root.$defs![type.$ref.slice("#/$defs/".length)], all);
  else if (type !== true && type.anyOf) for (const each of type.anyOf) addCases(root, each, all);
  else all.push(type);
}

function isRecord(type: Schema): boolean {
  return type === true || Boolean(type.additionalProperties || type.patternProperties);
}

function isObject(value: unknown): boolean {
  return typeof value === "object" && value !== null && !isArray(value);
}
