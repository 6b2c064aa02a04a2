// The kernel's `purses/src/limits.rs`, in TypeScript.

import { actor, method, type u32 } from "crankworks";

@actor
export class Purse {
  coins: u32 = 0;

  @method add(coins: u32): void {
    this.coins += coins;
  }
}
