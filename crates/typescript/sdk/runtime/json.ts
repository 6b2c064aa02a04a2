// Reading JSON without rounding its integers.
//
// The longest response has over 100,000 values, and a crank cannot afford to visit each, as a reviver would. So the glue finds
// the path to each long integer in the text, and only those values are replaced.

import { bytes, findLongInteger, readText, writeText } from "./engine.ts";
import { checkRoom, here, seek } from "./wire.ts";

/** From here on a `number` skips integers. */
const ROUNDED = 2 ** 53;

/** The words in which the glue keeps its place. */
const enum Word {
  /** How many arrays and objects are around the integer. */
  Depth,
  /** How many of those were around the one before too. */
  Shared,
  /** Where it ends. */
  End,
  /** Two for each level from 0: an index and 0, or where a member's name starts and ends. */
  Path,
}

/** `JSON.parse`, but an integer that a `number` would round is a `bigint`. */
export function parseExactly(text: string): any {
  const owners: any[] = [[JSON.parse(text)]];
  // Each level takes two brackets.
  const start = here(), end = start + writeText(start, text), wordsAt = (end + 4) & ~3, count = Word.Path + 2 + text.length;
  seek(wordsAt + 4 * count);
  checkRoom(start);
  bytes[end] = 0;
  const words = new Int32Array(bytes.buffer, wordsAt, count);
  words.set([0, 0, start, 0, 0]);
  for (let first; (first = findLongInteger(wordsAt)) !== 0; ) {
    let level = words[Word.Shared], key;
    for (; ; level++) {
      const from = words[Word.Path + 2 * level], until = words[Word.Path + 1 + 2 * level];
      key = until === 0 ? from : JSON.parse(readText(from, until - from));
      if (level === words[Word.Depth]) break;
      owners[level + 1] = owners[level]?.[key];
    }
    // A later member of the same name may have taken its place.
    const integer = BigInt(readText(first, words[Word.End] - first)), rounded = Number(integer), found = owners[level]?.[key];
    if ((found === rounded || typeof found === "bigint") && (rounded >= ROUNDED || rounded <= -ROUNDED)) owners[level][key] = integer;
  }
  seek(start);
  return owners[0][0];
}
