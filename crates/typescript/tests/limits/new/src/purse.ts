// The next version of `../../old`, which adds a limit whose first value is derived from the coins.

import { actor, method, type Migration, migrations, type u32, view } from "crankworks";

const withLimit: Migration<{ coins: u32 }, { coins: u32; limit: u32 }> = {
  up: ({ coins }) => ({ coins, limit: coins }),
  down: ({ coins }) => ({ coins }),
  oldWrites: { merge: (stored, { coins }) => ({ ...stored, coins }) },
};

@actor({ retired: ["add"] })
@migrations(withLimit)
export class Purse {
  coins: u32 = 0;
  limit: u32 = 0;

  @method cap(limit: u32): void {
    this.limit = limit;
  }

  @view allowance(): u32 {
    return this.limit;
  }
}
