// Tells the kernel which changes have an undo.
//
// A step is the callback of `ctx.undoBy`. Rows reach the kernel as they are written, so it sees for itself which step each is in.
// The fields are stored later, so `runtime/state.ts` is told where each callback begins and ends.

import { Call, registerUndo } from "./call.ts";
import { changes, Cover, cover, noteChanges, noteMade, setCover, takeStep } from "./runtime/state.ts";
import { Ask, begin, tell, waive } from "./runtime/wire.ts";

export function undoBy<R>(undo: Call<unknown>, change: () => R): R {
  const around = cover;
  if (around === Cover.Step) throw new TypeError("a change has one undo: do not use `ctx.undoBy` inside another");
  noteChanges();
  tell(begin(Ask.Step));
  setCover(Cover.Step);
  try {
    const before = changes, result = checkEnded(change());
    // Only now, so that a callback which throws half way, or changes nothing, leaves no undo.
    takeStep(result, (areFieldsChanged) => {
      if (areFieldsChanged) registerUndo(Ask.Undo, undo);
      else if (changes !== before) registerUndo(Ask.UndoIfChanged, undo);
    });
    return result;
  } finally {
    setCover(around);
    tell(begin(Ask.Step));
  }
}

export function keepOnFailure<R>(change: () => R): R {
  // A field that is changed inside a step is that step's.
  if (cover !== Cover.None) return checkEnded(waive(change));
  noteChanges();
  setCover(Cover.Kept);
  try {
    const result = checkEnded(waive(change));
    noteMade(result);
    return result;
  } finally {
    noteChanges();
    setCover(Cover.None);
  }
}

function checkEnded<R>(result: R): R {
  if (!(result instanceof Promise || result instanceof Call)) return result;
  throw new TypeError("the callback of `ctx.undoBy` or `ctx.keepOnFailure` cannot wait: await before it or after it");
}
