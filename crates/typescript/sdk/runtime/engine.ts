// What `glue.wat` hands to the script, in its order, and what the bundler adds.

declare const __engine: [
  bytes: Uint8Array,
  ask: (start: number, length: number) => number,
  readText: (start: number, length: number) => string,
  writeText: (start: number, text: string) => number,
  same: (start: number, other: number, length: number) => boolean,
  drain: () => void,
  digest: (start: number, length: number) => string,
];

/** For each line of the script, `column:place` for each part of it that is the app's own, with tabs between. */
declare function __sourceLines(): string;

/** The memory in which entries and answers arrive, and asks are written. */
export const bytes = __engine[0];
/** Puts the question that is there, writes the answer over it, and returns the answer's length. */
export const askHost = __engine[1];
/** Decodes UTF-8. */
export const readText = __engine[2];
/** Encodes UTF-8 if there is room, and returns the length in any case. */
export const writeText = __engine[3];
/** Whether two runs of bytes are equal. */
export const same = __engine[4];
/** Runs promises' reactions until there are none. */
export const drain = __engine[5];
/** A cryptographic hash of a run of bytes, as 32 characters. */
export const digest = __engine[6];

export const sourceLines = __sourceLines();
