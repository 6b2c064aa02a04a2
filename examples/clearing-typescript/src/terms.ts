// What two firms have agreed.

import { ensure, type u32 } from "crankworks";

/** An actor's id has at most 255 bytes, and a character has at most three. */
const NAME_LENGTH_MAX = 85;

/** Who buys what from whom. */
export interface Terms {
  buyer: string;
  seller: string;
  symbol: string;
  qty: u32;
  /** The cash for each share. */
  price: u32;
}

export function check({ buyer, seller, symbol, qty }: Terms): void {
  ensure(buyer !== seller, "a trade needs two firms");
  ensure(qty > 0, "a trade needs at least one share");
  ensure(Math.max(buyer.length, seller.length, symbol.length) <= NAME_LENGTH_MAX, `a name has at most ${NAME_LENGTH_MAX} characters`);
}
