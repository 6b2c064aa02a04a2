// Destroying an actor that has an escrow, so that nothing of it reaches a later actor of the same name.

import { branchOf } from "../runtime/branch.ts";
import { scene } from "../runtime/scene.ts";
import * as state from "../runtime/state.ts";
import { newStatus } from "./status.ts";
import * as store from "./store.ts";

/** Destroys the running actor, and tells its former branches to drop their timers and rows. */
export function destroy(): void {
  const { branches, holds, generation, recovery, uncleared } = store.status() ?? newStatus();
  if (branches > 0 || branchOf(scene.id) !== undefined) throw new TypeError("a split actor cannot be destroyed: merge it first");
  if (holds !== 0) throw new TypeError("an actor cannot be destroyed until its holds have ended");
  state.destroy();
  if (generation === 0) return;
  const kernels = store.kernels();
  store.sendBranches(0, kernels, "destroyed");
  store.setStatus({ ...newStatus(), generation, recovery, uncleared: uncleared + kernels, ended: generation });
}

/** At a former branch. */
export function clear(): void {
  state.destroy();
  store.sendHome("cleared");
}

/** At the home: a former branch has dropped all that it had. */
export function cleared(): void {
  const status = store.status();
  if (status?.uncleared) store.setStatus({ ...status, uncleared: status.uncleared - 1 });
}

/** Whether a change may come from a handler of an actor that was destroyed. A branch that lacks a right is open, so it has heard. */
export function mayBePredecessors(lacking: number | null): boolean {
  return lacking === null && !!store.status()?.uncleared;
}
