// One firm's side of a trade.

import type { Amounts, i64 } from "crankworks";

export const CASH = "cash";
export const SHARES = "shares/";

/** What a firm gains or, if negative, gives. */
export interface Leg {
  symbol: string;
  cash: i64;
  shares: i64;
}

export function opposite({ symbol, cash, shares }: Leg): Leg {
  return { symbol, cash: -cash, shares: -shares };
}

export function changes({ symbol, cash, shares }: Leg): Amounts {
  return { [CASH]: cash, [SHARES + symbol]: shares };
}
