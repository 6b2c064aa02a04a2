// Ways to go wrong, none of which may leave a trace. A test finds lines by the comments that end them.

import { actor, ctx, method, overlapping, type u64, view } from "crankworks";

let deliveries = 0;

function dig(value: { a?: { b: number } }): number {
  return value.a!.b; // digs
}

function descend(levels: number): number {
  return levels === 0 ? 0 : 1 + descend(levels - 1); // descends
}

@actor
export class Trouble {
  count: u64 = 0n;
  list: number[] = [];

  @view peek() {
    return { count: this.count, list: this.list };
  }

  /** Always 1 and nothing, if every crank starts afresh. */
  @method leak(): [number, unknown] {
    const objects = Object.prototype as { mark?: string };
    const mark = objects.mark;
    objects.mark = "was here";
    return [++deliveries, mark];
  }

  @method @overlapping async crash(waitFirst: boolean): Promise<number> {
    if (waitFirst) await ctx.sleep(0);
    this.count += 1n;
    return dig({}); // crashes
  }

  @method refuse(): void {
    this.count += 1n;
    throw new Error("not today"); // refuses
  }

  @method guarded(): void {
    if (ctx.caller.kind !== "client") ctx.forbid("for clients only");
  }

  @method overdraw(): void {
    this.count -= 1n;
  }

  @method recurse(levels: number): number {
    return descend(levels);
  }

  @method spin(): void {
    for (;;) this.count += 1n;
  }

  @method hoard(): void {
    for (const heap = []; ; ) heap.push(new Uint8Array(1 << 20));
  }

  @method @overlapping async hang(): Promise<void> {
    await new Promise(() => {});
  }

  @method @overlapping ignore(): void {
    this.count += 1n;
    void Promise.reject(new Error("unseen")); // ignores
  }

  /** Hides what it does from the compiler. */
  @method @overlapping async smuggle(): Promise<void> {
    const held = [this.list];
    await ctx.sleep(0);
    held[0].push(1); // smuggles
  }

  /** Waits with more memory than it began with, and with cycles for the engine to find. */
  @method @overlapping async churn(): Promise<number> {
    const large = new Uint8Array(3 << 20).fill(7, 0, 1000);
    for (let round = 0; round < 3; round++) {
      for (let index = 0; index < 10_000; index++) {
        const cycle: unknown[] = [];
        cycle.push(cycle);
      }
      await ctx.sleep(0);
    }
    return large.subarray(0, 1000).reduce((sum, byte) => sum + byte, 0);
  }
}
