// An agreement between two firms to trade one symbol.

import { actor, ctx, method, type u64, view } from "crankworks";
import { Firm, type Objection } from "./firm.ts";
import { type Leg, opposite } from "./leg.ts";
import { callingFirm, requireFirm } from "./party.ts";

const AMOUNT_MAX = 2n ** 63n - 1n;

/** Who trades what. */
interface Terms {
  buyer: string;
  seller: string;
  symbol: string;
}

/** One trade: the seller delivers `qty` shares, and the buyer pays `qty` x `price`. */
interface Trade {
  qty: u64;
  price: u64;
}

type Outcome = { status: "settled" } | { status: "rejected"; reason: string };

interface Summary extends Terms {
  settled_count: u64;
  settled_qty: u64;
}

/** Settles trades between two firms. */
@actor({ vats: 4096, beside: Firm })
export class Contract {
  private count: u64 = 0n;
  private qty: u64 = 0n;
  /** Room in `qty` that an earlier version's workflow has reserved. Its trades may still be under way after an upgrade from it. */
  private pending: u64 = 0n;

  constructor(private terms: Terms) {}

  /** Opens the contract. Fails if it is already open. */
  @method static open(terms: Terms): Contract {
    requireFirm();
    return new Contract(terms);
  }

  /** Delivery versus payment: both legs move, or neither. */
  @method async settle({ qty, price }: Trade): Promise<Outcome> {
    const { buyer, seller, symbol } = this.terms;
    requireFirm(buyer, seller);
    if (qty === 0n) return rejected("qty is 0");
    if (qty * price > AMOUNT_MAX) return rejected("qty x price would overflow");
    if (this.qty + this.pending + qty > AMOUNT_MAX) return rejected("the contract's settled_qty would overflow");
    const objection = await exchange(buyer, seller, { symbol, cash: -qty * price, shares: qty });
    if (objection !== null) return rejected(objection);
    this.qty += qty;
    this.count++;
    ctx.emitTo(Firm, [buyer, seller], "settled", { buyer, seller, symbol, qty, price });
    return { status: "settled" };
  }

  /** The terms, and what has been settled under them. */
  @view summary(): Summary {
    requireFirm(this.terms.buyer, this.terms.seller);
    return { ...this.terms, settled_count: this.count, settled_qty: this.qty };
  }
}

function rejected(reason: string): Outcome {
  return ctx.rollBack({ status: "rejected", reason });
}

/**
 * Has both firms make their legs, and stops at the first that objects. A firm that asks for the trade goes first, and does not hear
 * why the other objects. Otherwise it could find the other's balance by offering trades that it knows will fail.
 */
async function exchange(buyer: string, seller: string, purchase: Leg): Promise<Objection> {
  // The firm must have the cash and the shares like any other, but it ends with what it began with.
  if (buyer === seller) return await ctx.nearest(Firm, buyer).check({ ...purchase, shares: -purchase.shares });
  const asker = callingFirm(), sellerAsks = asker === seller, second = sellerAsks ? buyer : seller, sale = opposite(purchase);
  const firstFirm = ctx.nearest(Firm, sellerAsks ? seller : buyer), secondFirm = ctx.nearest(Firm, second);
  const first = await firstFirm.make(sellerAsks ? sale : purchase);
  if (first !== null) return first;
  const objection = await secondFirm.make(sellerAsks ? purchase : sale);
  return objection !== null && asker !== undefined ? `firm/${second} cannot make its side of the trade` : objection;
}
