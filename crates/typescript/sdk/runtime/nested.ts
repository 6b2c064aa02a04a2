// A transaction's calls, which the host runs at once and nested. See `crank_abi::Called`.

import { bytes, takeAnswer } from "./engine.ts";
import * as state from "./state.ts";
import { at, askForLength, readByte, readVarint, seek } from "./wire.ts";

/** Room for the longest root value or reply, with what comes before it. */
const PIECE_BYTES = (1 << 20) + (16 << 10);

/** Puts the `CallNow` or `CallAllNow` that began there. The fields must have been stored before it began. `hear` reads a call's reply. */
export function callNow<C>(start: number, calls: C[], hear: (call: C) => void): void {
  const length = askForLength(start);
  if (start + length > bytes.length) return hearInPieces(length, calls, hear);
  const base = readByte() === 1 ? state.hearOfCallback(start) : start;
  for (let nth = 0, count = readVarint(); nth < count; nth++) hear(calls[nth]);
  seek(base);
}

/** The same for an answer that the wire has no room for. Only a part of it is there at any time. */
function hearInPieces<C>(length: number, calls: C[], hear: (call: C) => void): void {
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
    hear(calls[nth]);
  }
  seek(base);
}
