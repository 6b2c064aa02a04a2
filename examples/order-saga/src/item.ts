// What is on the shelf, and which orders it is promised to.

import { actor, ctx, ensure, internal, method, Table, type u32, type u64, view } from "crankworks";

@actor
export class Item {
  price: u64 = 0n;
  free: u32 = 0;
  reserved = new Table<string, u32>();

  @method restock({ count, price }: { count: u32; price: u64 }): void {
    this.free += count;
    this.price = price;
  }

  /** Answers with what they cost. If the order then fails, they are released. */
  @internal("order") reserve({ order, count }: { order: string; count: u32 }): u64 {
    ensure(count <= this.free, `only ${this.free} of ${ctx.id} are left`);
    ctx.undoBy(ctx.me(Item).release(order), () => {
      this.free -= count;
      this.reserved.set(order, count);
    });
    return this.price * BigInt(count);
  }

  /** The undo of `reserve`. */
  @internal("item") release(order: string): void {
    this.free += this.reserved.get(order) ?? 0;
    this.reserved.delete(order);
  }

  @internal("order") ship(order: string): void {
    this.reserved.delete(order);
  }

  @view left(): u32 {
    return this.free;
  }
}
