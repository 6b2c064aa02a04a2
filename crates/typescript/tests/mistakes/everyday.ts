// Correct handlers that were once refused, each beside a wrong one that looks like it. Each `error:` is part of what must be
// said of its line, and of the other lines nothing may be said.

import { actor, ctx, ensure, method, Table } from "crankworks";
import { add, Big, sortBy } from "lib";

enum Status {
  Busy,
  Paid,
}

interface Order {
  id: string;
  who: string;
  status: Status;
  isHeld?: boolean;
  lines: { sku: string; qty: number }[];
}

const OPEN = "open";
const pause = (..._sent: unknown[]) => ctx.sleep(1);
const Unit = class Named {
  static one = new Named();
};

async function patiently(work: () => Promise<void>): Promise<void> {
  for (;;) {
    try {
      return await work();
    } catch {
      await pause();
    }
  }
}

@actor
export class Shop {
  price = "0";
  dueAt = 0;
  door = "";
  status = Status.Paid;
  names: string[] = [];
  pending: Record<string, { amount: number }> = {};
  orders = new Table<string, Order>();

  private save(order: Order): void {
    this.orders.set(order.id, order);
  }

  @method async withPackages(reply: string): Promise<void> {
    const price = new Big(this.price), [first] = sortBy(this.names, (name) => name), batch = this.names.splice(0);
    await pause(price.toString(), add(this.dueAt, 1), Unit.one);
    if (this.dueAt < Date.now()) this.dueAt = add(Date.now(), 30);
    ctx.emit("was", this.price);
    this.price = new Big(reply).toString();
    this.names = sortBy(this.names.filter((name) => name !== first), (name) => name);
    this.names = sortBy([...batch, ...this.names], (name) => name);
    this.names = this.names.toSpliced(0, 0, first);
    this.names = sortBy(batch, (name) => name); // error: `batch` is stale
    this.price = price.plus("1").toString(); // error: `price` is stale
  }

  @method async comparesWithLabels(): Promise<void> {
    const { status, door } = this;
    await pause();
    if (this.status === Status.Busy) this.status = status;
    if (this.door === OPEN) this.door = door;
    await pause();
    switch (this.status) {
      case Status.Busy:
        this.status = status;
    }
  }

  @method async putsBack(id: string): Promise<void> {
    const payment = { ...this.pending[id] }, order = this.orders.take(id)!;
    delete this.pending[id];
    await pause();
    if (!this.pending[id]) this.pending[id] = payment;
    if (!(id in this.pending)) this.pending[id] = payment;
    if (this.orders.get(id) === undefined) this.save(order);
    this.save(this.orders.get(id) || order);
    if (id in this.pending) this.pending[id] = payment; // error: `payment` is stale
    if (!this.pending.other) this.pending[id] = payment; // error: `payment` is stale
    if (!this.orders.get(id) || this.dueAt > 0) this.orders.set(id, order); // error: `order` is stale
    const now = this.orders.get(id);
    ensure(!now, "it is back");
    this.orders.set(id, order);
    await pause();
    console.log(this.orders.get(id));
    if (!now) this.orders.set(id, order); // error: `order` is stale
  }

  @method async merges(id: string): Promise<void> {
    const order = this.orders.get(id)!, batch = this.names.splice(0), taken = { ...this.pending }, { door } = this;
    await pause();
    const now = this.orders.get(id)!, all: string[] = [], payment = this.pending[id];
    for (const line of order.lines) {
      const same = now.lines.find(({ sku }) => sku === line.sku);
      if (same) same.qty += line.qty;
      else now.lines.push(line);
    }
    this.save(now);
    this.orders.set(id, now.isHeld ? now : order); // error: `order` is stale
    all.push(...batch, ...this.names);
    this.names = all;
    this.names = [...new Set(this.names).union(new Set(batch))];
    this.door = [door, this.door].join();
    this.pending = Object.assign({}, taken, this.pending);
    this.pending[id] = payment ? { amount: payment.amount + taken[id].amount } : taken[id];
    this.pending = Object.assign({}, this.pending, taken); // error: `taken` is stale
    this.pending[id] = payment ? taken[id] : { amount: 0 }; // error: `taken` is stale
  }

  @method async comparesInALongerCondition(id: string): Promise<void> {
    const order = this.orders.get(id)!;
    await pause();
    const now = this.orders.get(id);
    if (now && now.who === order.who) this.save(order);
    await pause();
    const later = this.orders.get(id);
    if (!later || later.who !== order.who) return;
    this.save(order);
  }

  @method async savesUnderItsId(id: string): Promise<void> {
    const order = this.orders.get(id)!, copy = { ...order };
    await pause();
    this.save({ ...this.orders.get(order.id)!, id: order.id, status: Status.Paid });
    copy.id = `${Date.now()}`;
    this.save(copy);
    this.orders.set(order.id, order); // error: `order` is stale
  }
}

/** Its handler has too many ways through it to be walked in full. */
@actor
export class Market {
  fees = 0;
  bids: Order[] = [];
  asks: Order[] = [];
  recent: string[] = [];
  accounts = new Table<string, { cash: number; stock: Record<string, number>; parent?: string }>();

  private change(who: string, cash: number, sku = ""): void {
    const account = this.accounts.get(who) ?? { cash: 0, stock: {} };
    account.cash += cash;
    account.stock[sku] = (account.stock[sku] ?? 0) + 1;
    ensure(Object.values(account.stock).every((count) => count >= 0), "short");
    this.accounts.set(who, account);
    this.recent = [...this.recent, who].slice(-9);
  }

  private charge(who: string, fee: number): void {
    const parent = this.accounts.get(who)?.parent;
    this.change(who, -fee);
    this.change("house", fee);
    this.fees += fee;
    if (parent) this.charge(parent, fee / 2);
  }

  private match(): void {
    while (this.bids.length > 0 && this.asks.length > 0) {
      const bid = this.bids.shift()!, ask = this.asks.shift()!;
      for (const wanted of bid.lines) {
        for (const offered of ask.lines.filter(({ sku }) => sku === wanted.sku)) {
          for (const { who } of [bid, ask]) {
            this.change(who, Math.min(wanted.qty, offered.qty), wanted.sku);
            this.charge(who, 1);
          }
        }
      }
    }
  }

  @method async place(batches: Order[][]): Promise<void> {
    for (const batch of batches) {
      await Promise.all(batch.map((order) => patiently(async () => {
        await pause(this.accounts.get(order.who));
        this.bids.push(order);
        this.match();
      })));
    }
    const { fees } = this;
    await pause();
    this.match();
    this.fees = fees + 1; // error: `fees` is stale
  }
}
