// A migration that takes its defaults from a new object, some of whose first values need the time.

import { actor, method, type Migration, migrations } from "crankworks";

type Before = { way: string; opened: string; expiry: number };
type After = Before & { limit: number; isEarly: boolean };

const WAYS: Record<string, (before: Before) => After> = {
  spread: (before) => ({ ...new Wallet(), ...before, isEarly: false }),
  assign: (before) => Object.assign(new Wallet(), before, { isEarly: false }),
  keepsTime: ({ way, expiry }) => ({ ...new Wallet(), way, expiry, isEarly: false }),
  keepsDerived: (before) => ({ ...new Wallet(), ...before }),
  readsTime: (before) => ({ ...new Wallet(), ...before, isEarly: new Date().getFullYear() < 2000 }),
};

const withLimit: Migration<Before, After> = {
  up: (before) => WAYS[before.way](before),
  down: ({ way, opened, expiry }) => ({ way, opened, expiry }),
  oldWrites: {},
};

@actor
@migrations(withLimit)
export class Wallet {
  way = "";
  opened = new Date().toISOString();
  expiry = Date.parse(this.opened) + Date.now();
  limit = 100 + this.way.length;
  isEarly = this.opened < "2000";

  @method choose(way: string): void {
    this.way = way;
  }

  @method describe(): string {
    return `${this.opened} ${this.limit} ${this.isEarly}`;
  }
}
