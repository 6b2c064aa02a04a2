// An order takes stock, money and a courier, in that order, or gives back whatever it took.

import { actor, ctx, ensure, internal, isolated, method, type u32, type u64, view } from "crankworks";
import { Item } from "./item.ts";

interface Wish {
  item: string;
  count: u32;
  card: string;
  address: string;
}

type Status = "new" | "placing" | "placed" | "abandoned";

/** Where the partners are. Nodes must allow it too: `--allow-outbound order-saga=URL`. */
@actor
export class Shop {
  url = "http://127.0.0.1:8090";

  @method setPartners(url: string): void {
    this.url = url;
  }

  @view partners(): string {
    return this.url;
  }
}

@actor({ vats: 256 })
export class Order {
  state: Status = "new";

  /** Each step names what takes it back. If any throws, those that took effect are undone before the client hears of it. */
  @method @isolated async place({ item, count, card, address }: Wish): Promise<{ paid: u64; tracking: string }> {
    ensure(this.state === "new", `order ${ctx.id} is already ${this.state}`);
    const [order, me, stock] = [ctx.id, ctx.me(Order), ctx.actor(Item, item)];
    ctx.undoBy(me.abandon(), () => (this.state = "placing"));

    const partners = await ctx.actor(Shop, "main").partners();
    const amount = await stock.reserve({ order, count });

    const charge = await ctx.fetch(`${partners}/charges`, {
      json: { order, card, amount },
      undoBy: me.revoke(`${partners}/charges`),
    });
    ensure(charge.ok, `the payment failed: ${charge.text}`);

    const shipment = await ctx.fetch(`${partners}/shipments`, {
      json: { order, address },
      undoBy: me.revoke(`${partners}/shipments`),
    });
    ensure(shipment.ok, `there is no courier: ${shipment.text}`);

    const receipt = {
      paid: BigInt(charge.json<{ amount: number | bigint }>().amount),
      tracking: shipment.json<{ tracking: string }>().tracking,
    };
    stock.ship(order).send();
    this.state = "placed";
    ctx.emit("placed", receipt);
    return receipt;
  }

  @view status(): Status {
    return this.state;
  }

  /**
   * It names the order and not the charge, since it must work even if the charge's answer never came. Should it
   * fail, the order is `stalled`, and `crank incidents` shows an operator this call, to be tried again.
   */
  @internal("order") @isolated async revoke(collection: string): Promise<void> {
    const response = await ctx.fetch(`${collection}/${encodeURIComponent(ctx.id)}`, { method: "DELETE" });
    ensure(response.ok, `${collection} would not revoke order ${ctx.id}: ${response.status}`);
  }

  @internal("order") abandon(): void {
    this.state = "abandoned";
    ctx.emit("abandoned", null);
  }
}
