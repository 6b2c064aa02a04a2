// What the host said about the crank that is running.

import { askHost, bytes } from "./engine.ts";
import type { ActorType } from "./registry.ts";
import { Ask, outsideDelivery, TIME_TOLD, view } from "./wire.ts";

export const scene = {
  type: undefined as unknown as ActorType,
  id: "",
  get nowMs(): number {
    if (bytes[TIME_TOLD] === 0) {
      bytes[TIME_TOLD] = Ask.ReadTime;
      askHost(TIME_TOLD, 1);
    }
    return view.getFloat64(0, true);
  },
  /** The caller's type if it is an actor, and its id or its principal. */
  callerType: undefined as string | undefined,
  callerName: "",
  /** While this is set, it is shown each member and item that is encoded. */
  onMember: undefined as ((holder: object, name: string | number) => void) | undefined,
  /** Whether records are encoded in the order of their names. */
  sortsRecords: false,
};

export function current(what?: string): typeof scene {
  "inline";
  return scene.type === undefined ? noScene(what) : scene;
}

function noScene(what = "`ctx`"): never {
  throw outsideDelivery(what);
}
