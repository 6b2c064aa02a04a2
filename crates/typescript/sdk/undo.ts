// Tells the kernel which changes have an undo.
//
// A step is the callback of `ctx.undoBy`. Rows reach the kernel as they are written, so it sees for itself which step each is in.
// The fields are stored once, as the crank ends, so `runtime/state.ts` is told where each callback begins and ends.

import { Call, registerUndo } from "./call.ts";
import { changes, noteBare, noteCovered } from "./runtime/state.ts";
import { Ask, begin, tell, waive } from "./runtime/wire.ts";

let isInStep = false;
let isKeeping = false;

export function undoBy<R>(undo: Call<unknown>, change: () => R): R {
  if (isInStep) throw new TypeError("a change has one undo: do not use `ctx.undoBy` inside another");
  if (isKeeping) noteCovered();
  else noteBare();
  tell(begin(Ask.Step));
  isInStep = true;
  try {
    const before = changes;
    const result = checkEnded(change());
    // Only now, so that a callback which throws half way, or writes nothing, leaves no undo.
    noteCovered(result, (hasChangedFields) => {
      if (hasChangedFields || changes !== before) registerUndo(Ask.Undo, undo);
    });
    return result;
  } finally {
    isInStep = false;
    tell(begin(Ask.Step));
  }
}

export function keepOnFailure<R>(change: () => R): R {
  if (isInStep || isKeeping) return checkEnded(waive(change));
  noteBare();
  isKeeping = true;
  let result: R | undefined;
  try {
    return (result = checkEnded(waive(change)));
  } finally {
    isKeeping = false;
    noteCovered(result);
  }
}

function checkEnded<R>(result: R): R {
  if (!(result instanceof Promise || result instanceof Call)) return result;
  throw new TypeError("the callback of `ctx.undoBy` or `ctx.keepOnFailure` cannot wait: await before it or after it");
}
