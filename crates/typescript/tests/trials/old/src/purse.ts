// The kernel's `purses/src/trials.rs` in TypeScript, and a queue whose tickets gain fields.

import { actor, method, Table } from "crankworks";

@actor
export class Purse {
  enabled = false;
  owners: string[] = [];

  @method disable(): void {
    this.enabled = false;
  }

  @method check(): boolean {
    return this.owners.length > 0 || this.enabled;
  }
}

interface Ticket {
  seats?: number | null;
}

@actor
export class Queue {
  waiting: Record<string, Ticket> = {};
  sold = new Table<string, Ticket>();

  @method demote(name: string): void {
    delete this.waiting[name];
    this.waiting[name] = { seats: null };
  }

  @method resell(name: string): void {
    this.sold.set(name, { seats: 2 });
  }
}
