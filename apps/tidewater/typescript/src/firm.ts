// A member of the exchange.

import { actor, ctx, internal, method, Refusal, type u64, view } from "crankworks";
import { CASH, changes, type Leg, SHARES } from "./leg.ts";
import { requireFirm } from "./party.ts";

interface Opening {
  cash: u64;
  holdings?: Record<string, u64>;
}

interface Balance {
  cash: u64;
  holdings: Record<string, u64>;
  open_holds: u64;
  notices: u64;
  notices_out_of_order: u64;
}

/** A firm's deliberate no, which rejects the trade, or null for a yes. */
export type Objection = string | null;

/** Owns cash and shares, which contracts move. */
@actor({ split: true, retired: ["exchange", "decide"] })
export class Firm {
  /** Opens the firm. Fails if it is already open. */
  @method static open({ cash, holdings = {} }: Opening): Firm {
    requireFirm();
    const shares = Object.entries(holdings).map(([symbol, qty]) => [SHARES + symbol, qty]);
    ctx.escrow.deposit({ ...Object.fromEntries(shares), [CASH]: cash });
    return new Firm();
  }

  /** What the firm owns. This version takes no notices. */
  @view balance(): Balance {
    requireFirm(ctx.id);
    const { amounts, holds } = ctx.escrow.totals();
    const shares = Object.entries(amounts).filter(([asset]) => asset.startsWith(SHARES));
    const holdings = Object.fromEntries(shares.map(([asset, qty]) => [asset.slice(SHARES.length), qty]));
    return { cash: amounts[CASH] ?? 0n, holdings, open_holds: holds, notices: 0n, notices_out_of_order: 0n };
  }

  /** The firm's cash, with what is held included. */
  @view cash(): u64 {
    requireFirm(ctx.id);
    return ctx.escrow.total(CASH);
  }

  /** Refuses those who may not read the firm's feed. */
  @view static authorize_feed(): void {
    requireFirm(ctx.id);
  }

  /** Gives the firm a branch on every kernel. A busy firm does this by itself. */
  @method split(): void {
    requireFirm();
    ctx.escrow.split();
  }

  /** Makes this firm's leg of a trade, or objects to it. */
  @internal("contract") static async make(leg: Leg): Promise<Objection> {
    if (!ctx.exists) return `firm/${ctx.id} does not exist`;
    try {
      await ctx.escrow.apply(changes(leg));
      return null;
    } catch (error) {
      return explain(error);
    }
  }

  /** Says whether the firm could make a leg, and does not make it. */
  @internal("contract") static async check(leg: Leg): Promise<Objection> {
    return ctx.rollBack(await Firm.make(leg));
  }
}

/** Puts a refusal into words, and throws anything else on. */
function explain(error: unknown): string {
  if (!(error instanceof Refusal)) throw error;
  const asset = error.asset.replace(SHARES, "");
  return error.reason === "short" ? `firm/${ctx.id} is short of ${asset}` : `firm/${ctx.id}'s ${asset} would overflow`;
}
