// Handlers that put an object in a field, wait, and change that object.

import { actor, ctx, method, overlapping } from "crankworks";

const pause = () => ctx.sleep(10);

interface Dial {
  level: number;
  note?: string;
}

class Plain {
  constructor(public level: number) {}

  get doubled(): number {
    return 2 * this.level;
  }
}

@actor
export class Gauge {
  dial: Dial = { level: 0 };
  dials: Dial[] = [];
  levels: number[] = [];
  byName: Record<string, number | undefined> = {};

  @method @overlapping async stores(way: string): Promise<void> {
    let level = 0;
    const get = () => level, shared = { level }, defaults: Partial<Dial> = {}, ifSet = () => level || undefined;
    if (way === "inherited") this.dial = Object.create(Object.defineProperty({}, "level", { get }));
    if (way === "hidden") this.dial = Object.defineProperty({} as Dial, "level", { get });
    if (way === "proxy") this.dial = new Proxy({} as Dial, { get: (_, name) => (name === "level" ? level : undefined) });
    if (way === "prototype") this.dials.push(Object.create(shared));
    if (way === "item") Object.defineProperty(this.levels, 0, { get, enumerable: true });
    if (way === "entry") Object.defineProperty(this.byName, "a", { get: ifSet, enumerable: true });
    if (way === "optional") Object.defineProperty(this.dial, "note", { get: () => ifSet()?.toString() });
    const gains = { get: (target: any, name: string) => (name === "note" ? ifSet()?.toString() : target[name]) };
    if (way === "proxy gains") this.dial = new Proxy({ level }, gains);
    if (way === "revocable gains") this.dial = Proxy.revocable({ level }, gains).proxy;
    if (way === "prototype gains") this.dial = Object.assign(Object.create(defaults), { level });
    await pause();
    [shared.level, defaults.note] = [++level, "late"];
  }

  @method @overlapping async frozenInPart(): Promise<void> {
    const dial = { level: 0 }, dials = [dial];
    Object.freeze(Object.assign((this.dials = dials), { itself: dials }));
    await pause();
    dial.level++;
  }

  /** Bytes and getters do no harm where they are not stored. */
  @method @overlapping async besideOthers(): Promise<void> {
    const dial = { level: 1, bytes: Uint8Array.of(1) };
    this.dials = [dial, new Plain(2)];
    await pause();
  }

  @method neverWaits(): void {
    this.dial = new Proxy({ level: 3 }, {});
  }
}
