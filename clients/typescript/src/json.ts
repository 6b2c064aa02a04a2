// JSON in which 64-bit integers stay whole.
//
// Node 20's `JSON` cannot see or write a number's digits. So a large integer passes through it as a
// string, behind a mark that no other string can have because it is random and never leaves.

import { randomUUID } from "node:crypto";
import { types } from "node:util";

/** An integer in a result: a `number` where that is exact, and a `bigint` beyond 2^53. */
export type Integer = number | bigint;

const MARK = randomUUID();
const MARKED = new RegExp(`"${MARK}([^"]+)"`, "g");
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

export function parse(text: string): unknown {
  if (!/\d{16}/.test(text)) return JSON.parse(text);
  const isLarge = (token: string) => /^-?\d+$/.test(token) && !Number.isSafeInteger(Number(token));
  const marked = text.replace(STRING_OR_NUMBER, (it) => (isLarge(it) ? `"${MARK}${it}"` : it));
  return JSON.parse(marked, (_, value: unknown) =>
    typeof value === "string" && value.startsWith(MARK) ? BigInt(value.slice(MARK.length)) : value,
  );
}

export function stringify(value: unknown): string {
  return JSON.stringify(value ?? null, mark).replace(MARKED, "$1");
}

function mark(this: Record<string, unknown>, name: string, value: unknown): unknown {
  if (typeof value === "bigint") return MARK + value;
  // A `Buffer` has already turned itself into an object.
  const numbers = [value, this[name]].find(types.isTypedArray);
  if (numbers) return [...numbers];
  if (value === null && types.isDate(this[name])) throw new TypeError("JSON cannot hold an invalid date");
  if (isHollow(value)) {
    const type = Object.prototype.toString.call(value).slice("[object ".length, -1);
    throw new TypeError(`JSON would have this ${type} empty: give an object or an array`);
  }
  if (typeof value !== "number") return value;
  if (!Number.isFinite(value)) throw new TypeError(`JSON cannot hold ${value}`);
  // It may have been rounded already. As a float, it is refused where an integer is expected.
  return Math.abs(value) > Number.MAX_SAFE_INTEGER ? MARK + value.toExponential() : value;
}

/** Whether an object keeps its contents where JSON does not look, as a `Map`, a `Blob` or a promise does. */
function isHollow(value: unknown): boolean {
  if (typeof value !== "object" || value === null || Array.isArray(value) || types.isBoxedPrimitive(value)) return false;
  if (types.isMap(value) || types.isSet(value)) return true;
  return Object.prototype.toString.call(value) !== "[object Object]" && Object.keys(value).length === 0;
}
