// Handlers that read, wait, read again and write, and lose nothing. Only the last line may be complained of.

import { actor, ctx, ensure, internal, method, Table, type u64 } from "crankworks";
import { add, Big, equal, retry } from "lib";

interface Order {
  status: "new" | "busy" | "paid";
  version: number;
  items: { sku: string; qty: number }[];
  total: number;
  receipt?: string;
  previous?: { total: number };
}

const NEXT = { new: "busy", busy: "paid", paid: "paid" } as const;
const totalOf = (order: Order) => order.items.reduce((sum, item) => sum + item.qty, 0);

class Orders {
  constructor(private readonly table: Table<string, Order>) {}
  load(id: string): Order {
    const order = this.table.get(id);
    ensure(order, "no such order");
    return order;
  }
  update(id: string, change: (order: Order) => Order): void {
    this.table.set(id, change(this.load(id)));
  }
}

class Session {
  order: Order;
  constructor(private readonly orders: Orders, private readonly id: string) {
    this.order = orders.load(id);
  }
  reload(): void {
    this.order = this.orders.load(this.id);
  }
}

async function thrice<T>(work: () => Promise<T>, left = 3): Promise<T> {
  try {
    return await work();
  } catch (error) {
    if (left === 0) throw error;
    await ctx.sleep(10);
    return thrice(work, left - 1);
  }
}

@actor
export class Shop {
  cash = 0;
  best = 0;
  big = "0";
  next: u64 = 0n;
  queue: string[] = [];
  sums: Record<string, number> = {};
  jobs: { id: string; tries: number; done: boolean }[] = [];
  book = { cash: 0, last: 0 };
  orders = new Table<string, Order>();
  balances = new Table<string, number>();

  @internal async pay(amount: number): Promise<string> {
    return String(amount);
  }

  private bank() {
    return ctx.actor(Shop, "bank");
  }

  @method async loadsAgain(id: string): Promise<void> {
    let order = this.orders.get(id)!;
    const first = order, receipt = await this.bank().pay(totalOf(order));
    order = this.orders.get(id)!;
    order.receipt = receipt;
    order.status = NEXT[order.status];
    order.previous = { total: first.total };
    order.total -= first.total;
    order.items.push(...first.items);
    this.orders.set(id, order);
    this.orders.set(id, { ...first, ...this.orders.get(id), receipt: `${receipt} for ${first.total}` });
    this.orders.set(`${id}`, { ...order, items: order.items.filter((item) => !first.items.some((it) => it.sku === item.sku)) });
  }

  @method async byAClass(id: string): Promise<void> {
    const orders = new Orders(this.orders), { total } = orders.load(id);
    const receipt = await thrice(async () => await this.bank().pay(total));
    orders.update(id, (order) => ({ ...order, receipt, total: order.total - total }));
    orders.update(id, (order) => Object.assign(order, { status: "paid" }));
  }

  @method async checksAVersion(id: string): Promise<void> {
    for (;;) {
      const order = this.orders.get(id)!, receipt = await this.bank().pay(order.total);
      if (this.orders.get(id)?.version !== order.version) continue;
      return this.orders.set(id, { ...order, receipt, version: order.version + 1 });
    }
  }

  @method async holdsALock(id: string): Promise<void> {
    const order = this.orders.get(id)!;
    this.orders.set(id, { ...order, status: "busy" });
    await this.bank().pay(order.total);
    ensure(this.orders.get(id)?.status === "busy", "cancelled");
    this.orders.set(id, { ...order, status: "paid" });
  }

  @method async comparesAll(id: string): Promise<void> {
    const order = this.orders.get(id)!;
    await this.bank().pay(order.total);
    const isSame = equal(order, this.orders.get(id));
    if (!isSame) return;
    this.orders.set(id, order);
  }

  @method async putsBack(): Promise<void> {
    const batch = this.queue.splice(0), job = this.queue.shift()!, { cash } = this;
    this.cash = 0;
    try {
      await this.bank().pay(cash);
    } catch {
      this.queue = [...batch, ...this.queue];
      this.queue = this.queue.concat(batch);
      this.queue = [job, ...this.queue.slice(0, 9)];
      this.queue.unshift(job);
      this.cash += cash;
    } finally {
      this.queue = this.queue.filter((it) => it !== job);
    }
  }

  @method async sweeps(): Promise<void> {
    for (const [id, balance] of this.balances.entries().filter(([, it]) => it > 0)) {
      this.balances.set(id, balance - 1);
      await this.bank().pay(balance);
      this.balances.set(id, (this.balances.get(id) ?? 0) - balance);
    }
    const due = new Map(this.balances.entries().take(9));
    await Promise.all([...due].map(async ([id, amount]) => {
      await this.bank().pay(amount);
      this.balances.set(id, this.balances.get(id)! - due.get(id)!);
      this.cash += amount;
    }));
    for (const id of Object.keys(this.sums)) {
      const sum = this.sums[id];
      await this.bank().pay(sum);
      this.sums[id] -= sum;
      this.sums[id] = 0;
    }
  }

  @method async moves({ from, to }: { from: string; to: string }): Promise<void> {
    const amount = this.balances.take(from) ?? 0, sum = this.sums[from];
    await this.bank().pay(amount);
    if (this.balances.get(to) === undefined) this.balances.set(to, amount);
    this.sums[to] = sum;
  }

  @method async works(): Promise<void> {
    for (const { id, tries } of this.jobs.map((job) => ({ ...job }))) {
      const receipt = await this.bank().pay(tries), job = this.jobs.find((it) => it.id === id);
      if (job) [job.done, job.tries] = [receipt !== "", job.tries + 1];
      this.jobs = this.jobs.map((it) => (it.id === id ? { ...it, done: true } : it));
      this.jobs = [...this.jobs.filter((it) => it.id !== id), { id, tries: tries + 1, done: false }];
    }
  }

  @method async counts(): Promise<void> {
    const number = this.next++, mine = this.best + 1, { cash } = this.book;
    const receipt = await this.bank().pay(Number(number));
    this.next++;
    this.best = Math.max(this.best, mine);
    this.best = mine > this.best ? mine : this.best;
    this.book.last = cash;
    this.book = { cash: this.book.cash + 1, last: cash };
    let now: number;
    if (receipt === "") now = this.cash;
    else {
      await ctx.sleep(1);
      now = this.cash;
    }
    this.cash = now + 1;
    while (this.cash < 9) this.cash = (await this.bank().pay(this.cash)).length;
  }

  @method async withPackages(): Promise<void> {
    const before = new Big(this.big), fee = add(this.cash, 1);
    const receipt = await retry(async () => await this.bank().pay(fee));
    this.cash = add(this.cash, fee);
    this.big = new Big(this.big).plus(before).plus(receipt).toString();
  }

  @method async reloads(id: string): Promise<void> {
    const session = new Session(new Orders(this.orders), id), sum = this.sums[id], seen = [...this.queue];
    for (const tries of [1, 2]) {
      try {
        await this.bank().pay(tries);
        break;
      } finally {
        session.reload();
      }
    }
    this.orders.set(id, session.order);
    this.sums[id] ??= sum;
    this.queue = this.queue.map((job) => (seen.includes(job) ? "" : job));
  }

  private async whenFree(id: string): Promise<Order> {
    const order = this.orders.get(id)!;
    if (order.total === 0) return order;
    await ctx.sleep(1);
    return this.orders.get(id)!;
  }

  @method async waitsOnlyIfItMust(id: string): Promise<void> {
    let order = this.orders.get(id)!, { cash } = this, queue = [...this.queue];
    while (order.total > 0) {
      await ctx.sleep(1);
      [order, cash, queue] = [this.orders.get(id)!, this.cash, [...this.queue]];
    }
    this.orders.set(id, order);
    [this.cash, this.queue] = [cash + 1, queue];
    this.orders.set(id, { ...(cash > 0 ? order : await this.whenFree(id)), total: 1 });
  }

  @method async renews(): Promise<void> {
    let book = this.book;
    await this.bank().pay(book.cash);
    book = this.book;
    while (book.cash > 0) {
      book.cash--;
      await ctx.sleep(1);
      book = this.book;
    }
    book.last = 0;
  }

  /** Nothing is read again, so a write that would undo another throws. */
  @method async isWatched(ids: string[]): Promise<void> {
    await Promise.all(ids.map(async (id) => {
      const order = this.orders.get(id)!;
      this.orders.set(id, { ...order, receipt: await this.bank().pay(order.total) });
    }));
    for (const id of ids) {
      const balance = this.balances.take(id)!;
      await this.bank().pay(balance);
      if (!this.balances.has(id)) this.balances.set(id, balance);
    }
  }

  @method dropped(): void {
    this.bank().pay(1); // error: a call does nothing by itself
  }
}
