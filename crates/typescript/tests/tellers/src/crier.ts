// Events and amounts, which the engine writes itself unless they are unusual.

import { actor, ctx, method, type u64, view } from "crankworks";

const nested = (depth: number): unknown => (depth === 0 ? 1 : [{ inner: nested(depth - 1) }]);
const wide = (count: number) => Object.fromEntries(Array.from({ length: count }, (_, nth) => [`m${nth}`, nth]));

const SAMPLES = [
  [null, undefined, true, false, 0, -0, -1, 23, 24, 2 ** 31, -(2 ** 53) + 1, 5n, -(2n ** 63n), 2n ** 63n - 1n, "", "é", "x".repeat(300)],
  { absent: undefined, 7: "an index", list: [], object: {} },
  0.5, 2 ** 53, 2n ** 63n, "한", nested(7), nested(9), wide(23), wide(24),
];

@actor({ split: true })
export class Crier {
  /** Emits each sample twice. The engine leaves an object with no prototype to the SDK. */
  @method static cry(): void {
    for (const sample of SAMPLES) for (const holder of [{}, Object.create(null)]) ctx.emit("sample", Object.assign(holder, { sample }));
  }

  @method async gain(): Promise<void> {
    const usual = { small: 1, short: 2n, long: 2n ** 62n, é: 3 };
    for (const more of [{}, { float: 2 ** 40 }, { 한: 4 }, { ["x".repeat(200)]: 5 }, { get getter() { return ctx.escrow.isSplit ? 0 : 6; } }]) {
      await ctx.escrow.apply(Object.defineProperties({ ...usual }, Object.getOwnPropertyDescriptors(more)));
      await ctx.escrow.apply({ long: -usual.long + 1n });
    }
  }

  @view amounts(): Record<string, u64> {
    return ctx.escrow.totals().amounts;
  }
}
