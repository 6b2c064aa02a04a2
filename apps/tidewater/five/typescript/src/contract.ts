// An agreement between two firms to trade one symbol.

import { actor, type Call, ctx, Failure, method, overlapping, type u64, type Undone, view } from "crankworks";
import { Firm, type Objection } from "./firm.ts";
import { type Leg, opposite } from "../../../typescript/src/leg.ts";
import { callingFirm, requireFirm } from "../../../typescript/src/party.ts";

const AMOUNT_MAX = 2n ** 63n - 1n;
/** A firm on this kernel is best first, since the call to it takes no commit. A branch is best second. */
const RANKS = { here: 0, absent: 0, elsewhere: 1, branch: 2 };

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
  /** The shares of the trades that are under way. Invariant: `qty` has room for them. */
  private pending: u64 = 0n;

  constructor(private terms: Terms) {}

  /** Opens the contract. Fails if it is already open. */
  @method static open(terms: Terms): Contract {
    requireFirm();
    return new Contract(terms);
  }

  /** Delivery versus payment: both legs move, or neither. It can be cancelled until the second firm has been asked. */
  @method @overlapping async settle({ qty, price }: Trade): Promise<Outcome | Undone> {
    const { buyer, seller, symbol } = this.terms;
    requireFirm(buyer, seller);
    if (qty === 0n) return rejected("qty is 0");
    if (qty * price > AMOUNT_MAX) return rejected("qty x price would overflow");
    if (this.qty + this.pending + qty > AMOUNT_MAX) return rejected("the contract's settled_qty would overflow");
    this.pending += qty;
    ctx.undoByHand();
    let objection: Objection;
    try {
      objection = await exchange(buyer, seller, { symbol, cash: -qty * price, shares: qty });
    } catch (error) {
      if (!(error instanceof Failure && error.leftNoEffect)) throw error;
      this.pending -= qty;
      return ctx.undone(error);
    }
    this.pending -= qty;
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
  return { status: "rejected", reason };
}

/** Picks the firm that goes first. One that asks for the trade does, so an offer that it cannot cover never touches the other. */
function exchange(buyer: string, seller: string, purchase: Leg): Call<Objection> {
  if (buyer === seller) return ctx.nearest(Firm, buyer).check({ ...purchase, shares: -purchase.shares });
  const asker = callingFirm(), first_asks = asker === buyer || asker === seller || undefined;
  return (first_asks ? asker === buyer : RANKS[ctx.locate(Firm, buyer)] <= RANKS[ctx.locate(Firm, seller)])
    ? ctx.nearest(Firm, buyer).exchange({ leg: purchase, second: seller, first_asks })
    : ctx.nearest(Firm, seller).exchange({ leg: opposite(purchase), second: buyer, first_asks });
}
