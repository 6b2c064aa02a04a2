// A transaction's calls, which the host runs at once and nested. See `crank_abi::Called`.

import { bytes, takeAnswer } from "./engine.ts";
import * as state from "./state.ts";
import { at, askForLength, readByte, readVarint, seek } from "./wire.ts";

/** What hears the replies to one ask. It reads one at the cursor. */
export type Hear = (nth: number) => void;

/** Room for the longest root value or reply, with what comes before it. */
const PIECE_BYTES = (1 << 20) + (16 << 10);

/** Puts the `CallNow` or `CallAllNow` that began there. The fields must have been stored before it began. */
export function callNow(start: number, hear: Hear): void {
  const length = askForLength(start);
  if (start + length > bytes.length) return hearInPieces(length, hear);
  const base = readByte() === 1 ? state.hearOfCallback(start) : start;
  for (let nth = 0, count = readVarint(); nth < count; nth++) hear(nth);
  seek(base);
}

/** The same for an answer that the wire has no room for. Only a part of it is there at any time. */
function hearInPieces(length: number, hear: Hear): void {
  const answer = new Uint8Array(length);
  takeAnswer(answer.buffer);
  let base = at, passed = 0, shownAt = at;
  const show = () => {
    passed += at - shownAt;
    seek((shownAt = base));
    bytes.set(answer.subarray(passed, passed + bytes.length - base), base);
  };
  show();
  if (readByte() === 1) base = state.hearOfCallback(base);
  for (let nth = 0, count = readVarint(); nth < count; nth++) {
    if (at + PIECE_BYTES > bytes.length) show();
    hear(nth);
  }
  seek(base);
}
