// Destroying an actor that has an escrow, so that nothing of it reaches a later actor of the same name.

import { branchOf } from "../runtime/branch.ts";
import { scene } from "../runtime/scene.ts";
import * as state from "../runtime/state.ts";
import { newStatus } from "./status.ts";
import * as store from "./store.ts";

/** Destroys the running actor, and tells its former branches to drop their timers and rows. */
export function destroy(): void {
  const { branches, holds, generation: ended } = store.status() ?? newStatus();
  if (branches > 0 || branchOf(scene.id) !== undefined) throw new TypeError("a split actor cannot be destroyed: merge it first");
  if (holds !== 0) throw new TypeError("an actor cannot be destroyed until its holds have ended");
  state.destroy();
  if (ended === 0) return;
  store.sendBranches(0, store.kernels(), { destroyed: { ended } });
  store.setStatus({ ...newStatus(), generation: ended + 1, recovery: ended + 1, ended });
}

/** At a former branch. One that has a status has lost its merge, and a recovery will need its accounts. */
export function clear(ended: number): void {
  if (store.status() !== undefined) return;
  state.destroy();
  store.setHeard({ split: ended, ended });
}

/** Whether the last that the running branch has heard is that its actor was destroyed. */
export function hasHeardOfDestroy(): boolean {
  const { split, ended } = store.heard();
  return isPredecessors(split, ended);
}

/** Whether the number of a split or of a recovery is that of an actor which was destroyed. */
export function isPredecessors(number: number, ended: number): boolean {
  return ended > 0 && number <= ended;
}
