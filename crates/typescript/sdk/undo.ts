// Tells the kernel which changes have an undo.
//
// A step is the callback of `ctx.undoBy`. Rows reach the kernel as they are written, so it sees for itself which step each is in.
// The fields are stored once, as the crank ends, so `runtime/state.ts` is told where each callback begins and ends.

import { Call, registerUndo } from "./call.ts";
import { type Change, Difference } from "./runtime/snapshots.ts";
import { changes, difference, dropSnapshots, isAmbiguous, noteBare, noteCovered, type Snapshot, snapshot, watchAssignments } from "./runtime/state.ts";
import { Ask, begin, knowsLaterAsks, tell, waive } from "./runtime/wire.ts";

interface Step {
  /** The fields as it found them, or as its last `keepOnFailure` left them. */
  fields: Snapshot | undefined;
  /** Its own changes to them until then. */
  stretches: Change[];
}

let step: Step | undefined;
let isKeeping = false;

export function undoBy<R>(undo: Call<unknown>, change: () => R): R {
  if (step !== undefined) throw new TypeError("a change has one undo: do not use `ctx.undoBy` inside another");
  if (isKeeping) noteCovered();
  else noteBare();
  tell(begin(Ask.Step));
  const own: Step = (step = { fields: snapshot(), stretches: [] }), wasKeeping = isKeeping;
  isKeeping = false;
  try {
    const before = changes;
    const result = checkEnded(change());
    // Only now, so that a callback which throws half way, or changes nothing, leaves no undo.
    noteCovered(result, (isTouched) => {
      if (isTouched) endStretch(own);
      const found = difference(own.stretches);
      if (found === Difference.None && changes === before) return;
      if (!knowsLaterAsks()) return registerUndo(Ask.Undo, undo);
      if (found === Difference.Certain) registerUndo(Ask.Undo, undo);
      else if (found === Difference.Doubtful) registerUndo(Ask.UndoInDoubt, undo);
      else registerUndo(Ask.UndoIfChanged, undo);
    });
    return result;
  } catch (error) {
    // What a shallow callback has kept is not yet noted, and must not pass for a change with no undo.
    if (own.stretches.length > 0) noteCovered(undefined, (isTouched) => isTouched && endStretch(own));
    if (!wasKeeping && difference(own.stretches) !== Difference.None) noteBare(true);
    throw error;
  } finally {
    step = undefined;
    isKeeping = wasKeeping;
    dropSnapshots();
    tell(begin(Ask.Step));
  }
}

export function keepOnFailure<R>(change: () => R): R;
export function keepOnFailure<R>(change: () => R, mark?: "shallow"): R {
  if (isKeeping) return checkEnded(waive(change));
  const around = step;
  if (mark === "shallow" && around?.fields !== undefined && !isAmbiguous) return keepShallow(around, change);
  if (around === undefined) noteBare();
  else noteCovered(undefined, (isTouched) => isTouched && endStretch(around));
  isKeeping = true;
  let result: R | undefined;
  try {
    return (result = checkEnded(waive(change)));
  } finally {
    isKeeping = false;
    noteCovered(result, (isTouched) => {
      if (around !== undefined && isTouched) around.fields = snapshot();
    });
  }
}

/** The build has seen that this callback changes no object. So the step's stretch ends only for the fields that it assigns to. */
function keepShallow<R>(own: Step, change: () => R): R {
  const assigned = watchAssignments(own.fields!);
  try {
    return checkEnded(waive(change));
  } finally {
    const kept = assigned();
    if (kept !== undefined) {
      own.stretches.push([own.fields, kept[0]]);
      own.fields = kept[1];
    }
  }
}

function endStretch(own: Step): void {
  own.stretches.push([own.fields, (own.fields = snapshot())]);
}

function checkEnded<R>(result: R): R {
  if (!(result instanceof Promise || result instanceof Call)) return result;
  throw new TypeError("the callback of `ctx.undoBy` or `ctx.keepOnFailure` cannot wait: await before it or after it");
}
