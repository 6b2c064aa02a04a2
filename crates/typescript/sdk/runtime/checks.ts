// What a value must be to fit its type, and the words for one that does not.

import { Misfit } from "./cbor.ts";

/** It binds the writer too, or an actor could store a state that it can never read. */
const DEPTH_MAX = 64;
export const TOO_DEEP = `nested more than ${DEPTH_MAX} deep`;

export function deeper(depth: number): number {
  if (depth >= DEPTH_MAX) throw new Misfit(TOO_DEEP);
  return depth + 1;
}

export function unfit(value: unknown, expected: string): Misfit {
  const kind = value === null ? "null" : Array.isArray(value) ? "an array" : `\`${typeof value}\``;
  return new Misfit(`expected ${expected}, found ${kind}`);
}

export function within(error: unknown, step: string | number): unknown {
  if (error instanceof Misfit) error.path.push(step);
  return error;
}

/** An integer's width and sign, by its format. Those of 64 bits are `bigint`s. With no format, either sign will do. */
export function rangeOf(format: string | undefined): { bits: number; least: bigint; check(value: any): void } {
  const bits = Number(format?.replace(/\D/g, "") ?? 64);
  const half = 1n << BigInt(bits - 1);
  const [least, most] = [format?.startsWith("u") ? 0n : -half, format?.startsWith("i") ? half - 1n : 2n * half - 1n];
  const [low, high, type] = bits === 64 ? [least, most, "bigint"] : [Number(least), Number(most), "number"];
  const check = (value: any) => {
    if (typeof value !== type) throw unfit(value, `a \`${type}\``);
    if (value >= low && value <= high && (bits === 64 || value % 1 === 0)) return;
    throw new Misfit(`${value} is not an integer from ${low} to ${high}`);
  };
  return { bits, least, check };
}

export function keyCheck(patterns: string[], format: string | undefined): (name: string) => void {
  const pattern = new RegExp(patterns.join("|")), range = format === undefined ? undefined : rangeOf(format);
  return (name) => {
    if (!pattern.test(name)) throw new Misfit(`the key \`${name}\` does not match ${pattern.source}`);
    range?.check(Number(name));
  };
}

/** The prototypes that were found to add only methods. */
const openPrototypes = new WeakSet<object>([Object.prototype]);

/** The getters of actors' tables, which are no part of any value. */
export const tableGetters = new WeakSet<object>();

/** Whether an object may hold more than its own members: in `#private` fields, behind getters, or in its prototype. */
export function hidesData(value: object): boolean {
  const prototype = Object.getPrototypeOf(value);
  if (prototype === null || openPrototypes.has(prototype)) return false;
  const isOpen = ([name, { value, get }]: [string, PropertyDescriptor]) =>
    get ? tableGetters.has(get) : name !== "toJSON" && typeof value === "function" && !`${value}`.includes(".#");
  if (hidesData(prototype) || !Object.entries(Object.getOwnPropertyDescriptors(prototype)).every(isOpen)) return true;
  openPrototypes.add(prototype);
  return false;
}

/** What marks a table, which is no part of any value either. */
export const IS_TABLE = Symbol();

/** Fails if an array has more than its items, or an object more than `Object.keys` lists. No type says that this may be left out. */
export function checkNothingIsLeft(value: any): void {
  const names = Reflect.ownKeys(value), isArray = Array.isArray(value);
  // An array's `length` comes after its items, and before all else.
  if (isArray ? names[names.length - 1] === "length" : names.length === Object.keys(value).length) return;
  const isHidden = (name: string | symbol) => typeof name === "symbol" || !Object.prototype.propertyIsEnumerable.call(value, name);
  const others = isArray ? names.slice(names.indexOf("length") + 1) : names.filter(isHidden);
  const lost = others.find((name) => value[name] !== undefined && !value[name]?.[IS_TABLE]);
  if (lost !== undefined) throw new Misfit(`expected plain data, but the member \`${String(lost)}\` would be lost: give a copy without it`);
}
