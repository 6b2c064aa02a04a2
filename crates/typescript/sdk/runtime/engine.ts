// What `glue.wat` hands to the script, in its order, and what the bundler adds.

declare const __engine: [
  bytes: Uint8Array,
  ask: (start: number, length: number) => number,
  readText: (start: number, length: number) => string,
  writeText: (start: number, text: string) => number,
  same: (start: number, other: number, length: number) => boolean,
  drain: () => void,
  runJob: () => boolean,
  layout: (...words: (number | string)[]) => number,
  readPlain: (layout: number, start: number, end: number, into: object | undefined, otherwise: symbol) => any,
  writePlain: (layout: number, value: unknown, start: number) => number,
  copyOut: (start: number, length: number) => ArrayBuffer,
  copyIn: (start: number, copy: ArrayBuffer) => number,
  findLongInteger: (words: number) => number,
  tellCopy: (copy: ArrayBuffer) => void,
  clone: (value: unknown) => unknown,
  differs: (one: unknown, other: unknown, path: string[]) => boolean,
  promiseState: (value: unknown) => PromiseState,
  promiseResult: (promise: unknown) => unknown,
  takeAnswer: (into: ArrayBuffer) => void,
  readEntry: () => Entry,
  writeShort: (start: number, ...names: string[]) => number,
  writeUsualAmounts: (start: number, amounts: object) => number,
];

/** The numbers are places in the wire. Only a start has the last four. */
export type Entry = [
  type: string,
  id: string,
  storedAt: number,
  storedLength: number,
  causeAt: number,
  callerType?: string,
  callerName?: string,
  method?: string,
  argumentAt?: number,
];

/** QuickJS's own numbers. */
export const enum PromiseState {
  NoPromise = -1,
  Pending,
  Fulfilled,
  Rejected,
}

/** For each line of the script, `column:place` for each part of it that is the app's own, with tabs between. */
declare function __sourceLines(): string;

/** The memory in which entries and answers arrive, and asks are written. */
export const bytes = __engine[0];
/** Puts the question that is there, writes the answer over it if there is room, and returns the answer's length. */
export const askHost = __engine[1];
/** Decodes UTF-8. */
export const readText = __engine[2];
/** Encodes UTF-8 if there is room, and returns the length in any case. */
export const writeText = __engine[3];
/** Whether two runs of bytes are equal. */
export const same = __engine[4];
/** Runs promises' reactions until there are none. */
export const drain = __engine[5];
/** Runs the next of those, and says whether there was one. */
export const runJob = __engine[6];
/** Keeps a layout for good, and returns where. See `layout.ts`. */
export const layout = __engine[7];
/** Decodes the value that fills these bytes, or gives up and returns `otherwise`. */
export const readPlain = __engine[8];
/** Encodes a value with its length before it, and returns where it ends, or gives up and returns 0. */
export const writePlain = __engine[9];
/** Copies bytes out of the wire. */
export const copyOut = __engine[10];
/** Copies them in if there is room, and returns their length in any case. */
export const copyIn = __engine[11];
/** Where valid JSON, which ends with a zero, has its next integer of 16 characters or more, or 0. See `json.ts`. */
export const findLongInteger = __engine[12];
/** Puts an ask that was copied out of the wire, and has no answer. */
export const tellCopy = __engine[13];
/** A copy in depth, or `undefined` for a value with a getter, a cycle or anything but plain objects and arrays in it. */
export const clone = __engine[14];
/** Whether such a copy differs from a value, if only in order. It puts the names that lead to the first difference into `path`. */
export const differs = __engine[15];
/** How a promise stands, which the language tells only in a later job. */
export const promiseState = __engine[16];
/** The value or the reason of one that has ended. */
export const promiseResult = __engine[17];
/** Copies the answer for which the wire had no room into a buffer of its length. */
export const takeAnswer = __engine[18];
/** Reads the entry of a delivery, and puts its time at the start of the wire. */
export const readEntry = __engine[19];
/** Writes short strings, each with its length, and returns where they end, or gives up and returns 0. */
export const writeShort = __engine[20];
/** The same for an escrow's amounts. */
export const writeUsualAmounts = __engine[21];

export const sourceLines = __sourceLines();
