// A closure that the engine would give a stale parameter. Each `error:` is part of what must be said of its line, and of the
// other lines nothing may be said.

import { actor, method } from "crankworks";

const fixed = (left: number, fits = (bill: number) => bill <= left) => fits(1);
const early = (left: number, bills = [1].map((bill) => bill * left)) => (left -= bills[0]);

function pay(left: number, fits = (bill: number) => bill <= left): boolean { // error: cannot share `left`
  left -= 100;
  return fits(100);
}

@actor
export class Budget {
  @method run(): boolean {
    return fixed(early(1)) && pay(100);
  }
}
