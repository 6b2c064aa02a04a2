// How numbers, times and untrusted text are written. Every time is in UTC.

import type { Json } from "./api/answers";

export const count = (number: number) => Math.round(number).toLocaleString("en-US");

export const plural = (number: number, noun: string, nouns = `${noun}s`) =>
  `${count(number)} ${number === 1 ? noun : nouns}`;

export function wait(ms: number | null | undefined): string {
  if (ms == null) return "–";
  return ms >= 1000 ? `${(ms / 1000).toFixed(1)} s` : `${ms.toFixed(ms < 10 ? 1 : 0)} ms`;
}

/** A date can hold less than a timer can. */
const iso = (ms: number) => new Date(Number(ms)).toJSON() ?? "";
export const clock = (ms: number) => iso(ms).slice(11, 19);
export const moment = (ms: number) => iso(ms).replace("T", " ").replace("Z", "") || `${ms} ms`;

export function list(items: (string | number)[], most = 8): string {
  const more = items.length - most;
  const shown = more > 1 ? [...items.slice(0, most), `${more} more`] : items;
  return new Intl.ListFormat("en-GB").format(shown.map(String));
}

/** As in "kernel 3" and "kernels 1, 2 and 5". */
export const named = (noun: string, items: (string | number)[]) =>
  `${noun}${items.length === 1 ? "" : "s"} ${list(items)}`;

/** Begins with a capital, unless the first word is a name such as `firm/ada`. */
export const sentence = (text: string) =>
  /^\S*[/#_]/.test(text) ? text : text.charAt(0).toUpperCase() + text.slice(1);

/** Shows the characters that would hide, or turn other text around: one firm must not pass for another. */
export function plain(text: string): string {
  const escape = (hidden: string) => `\\u{${hidden.codePointAt(0)!.toString(16)}}`;
  return text.replace(/[\p{Cc}\p{Cf}\p{Zl}\p{Zp}\p{Default_Ignorable_Code_Point}]/gu, escape);
}

/** A value on one line. */
export function spell(value: Json | undefined): string {
  if (Array.isArray(value)) return `[${value.map(spell).join(", ")}]`;
  if (typeof value === "string") return plain(JSON.stringify(value));
  // Only a browser that cannot parse large integers exactly has one as a number.
  if (Number.isInteger(value) && !Number.isSafeInteger(value)) return `≈${value}`;
  if (value == null || typeof value !== "object") return String(value ?? null);
  const members = Object.entries(value).map(([name, it]) => `${key(name)}: ${spell(it)}`);
  return `{${members.join(", ")}}`;
}

export const key = (name: string) => (/^\w+$/.test(name) ? name : spell(name));
