// The next version of `../../old`.

import { actor, method, type Migration, migrations, Table, view } from "crankworks";

const up = ({ enabled, owners }: { enabled: boolean; owners: string[] }) => ({ owners, access: enabled ? "full" : "none" });
const withTrials: Migration<{ enabled: boolean; owners: string[] }, { access: string; owners: string[] }> = {
  up,
  down: ({ access, owners }) => ({ owners, enabled: access === "full" || (access === "until 2000" && new Date().getFullYear() < 2000) }),
  oldWrites: { merge: (_stored, written) => up(written) },
};

@actor({ retired: ["disable", "check"] })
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
