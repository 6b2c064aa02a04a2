// The next version of `../../old`.

import { actor, ctx, internal, method, type Migration, migrations, Table, view } from "crankworks";

const up = ({ enabled, owners }: { enabled: boolean; owners: string[] }) => ({ owners, access: enabled ? "full" : "none" });
const withTrials: Migration<{ enabled: boolean; owners: string[] }, { access: string; owners: string[] }> = {
  up,
  down: ({ access, owners }) => ({ owners, enabled: access === "full" || (access === "until 2000" && new Date().getFullYear() < 2000) }),
  oldWrites: { merge: (_stored, written) => up(written) },
};

@actor({ retired: ["disable", "check", "countLater"] })
@migrations(withTrials)
export class Purse {
  access = "none";
  owners: string[] = [];

  @method allow(access: string): void {
    this.access = access;
  }

  @view shown(): string {
    return this.access;
  }
}

interface Ticket {
  seats?: number | null;
  note?: string | null;
}

@actor({ retired: ["demote", "resell"] })
export class Queue {
  waiting: Record<string, Ticket> = {};
  limit?: number | null;
  sold = new Table<string, Ticket>();

  @method fill(): void {
    this.waiting = { ada: {}, bob: { note: "aisle" } };
  }

  @method lift(): void {
    this.limit = null;
    this.sold.set("ada", { note: null });
    this.sold.set("bob", {});
  }

  @view shown(): string {
    return JSON.stringify({ ...this.waiting, limit: this.limit });
  }
}

const freezing: Migration<{ days: number }, { days: number; isFrozen: boolean }> = {
  up: ({ days }) => ({ days, isFrozen: false }),
  down: ({ days }) => ({ days }),
  oldWrites: { merge: (stored, { days }) => ({ ...stored, days }) },
};

@actor({ retired: ["age"] })
export class Deck {
  @migrations(freezing) cards = new Table<string, { days: number; isFrozen: boolean }>();
  heard: string[] = [];

  @method issue(): void {
    this.cards.set("a", { days: 1, isFrozen: false });
    this.cards.set("b", { days: 2, isFrozen: true });
  }

  @method amendLater(): void {
    const changes = [{ limit: 1 }, { limit: null }, { fee: null }, { shares: { ada: null } }];
    changes.forEach((change, place) => ctx.after(90_000 + place, ctx.me(Deck).amend(change)));
  }

  @internal amend(change: { limit?: number | null; fee?: number | null; shares?: Record<string, number | null> }): void {
    this.heard.push(`new ${JSON.stringify(change)}`);
  }

  @view shown(): string[] {
    return [...this.heard, ...this.cards.values().map((it) => `${it.days} ${it.isFrozen}`)];
  }
}

@actor({ vats: 4, beside: Deck })
export class Hand {
  cards = new Table<string, { cents: number; isFrozen?: boolean }>();

  @method charge(): void {
    this.cards.set("a", { cents: 1, isFrozen: true });
  }

  @method chargeSoon(): void {}
}
