// A member of the exchange.

import { actor, ctx, Failure, type Hold, internal, method, overlapping, Refusal, type u64, type Undone, view } from "crankworks";
import { CASH, changes, type Leg, opposite, SHARES } from "../../../typescript/src/leg.ts";
import { requireFirm } from "../../../typescript/src/party.ts";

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

/** A whole trade, as its first firm sees it. If that firm has asked for it, it must not hear why the second refuses. */
interface Exchange {
  leg: Leg;
  second: string;
  first_asks?: boolean;
}

/** A firm's deliberate no, which rejects the trade, or null for a yes. */
export type Objection = string | null;

/** Owns cash and shares, and exchanges them with other firms. */
@actor({ split: true })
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

  /** Holds this firm's leg, has the second firm decide, and then commits or releases. Only that firm's answer may end the hold. */
  @internal("contract") @overlapping static async exchange({ leg, second, first_asks }: Exchange): Promise<Objection | Undone> {
    if (!ctx.exists) return absence();
    let hold: Hold;
    try {
      hold = await ctx.escrow.hold(changes(leg));
    } catch (error) {
      return explain(error);
    }
    let objection: Objection;
    try {
      objection = await ctx.nearest(Firm, second).decide(opposite(leg));
    } catch (error) {
      if (!(error instanceof Failure && error.leftNoEffect)) throw error;
      await hold.release();
      return ctx.undone(error);
    }
    await (objection === null ? hold.commit() : hold.release());
    return objection !== null && first_asks ? `firm/${second} cannot make its side of the trade` : objection;
  }

  /** Makes the second leg or objects to it, which decides the trade. */
  @internal("firm") @overlapping static async decide(leg: Leg): Promise<Objection> {
    if (!ctx.exists) return absence();
    try {
      await ctx.escrow.apply(changes(leg));
      return null;
    } catch (error) {
      return explain(error);
    }
  }

  /** Says whether the firm could make a leg, and does not make it. */
  @internal("contract") @overlapping static async check(leg: Leg): Promise<Objection> {
    if (!ctx.exists) return absence();
    try {
      await (await ctx.escrow.hold(changes(leg))).release();
      return null;
    } catch (error) {
      return explain(error);
    }
  }
}

function absence(): string {
  return `firm/${ctx.id} does not exist`;
}

/** Puts a refusal into words, and throws anything else on. */
function explain(error: unknown): string {
  if (!(error instanceof Refusal)) throw error;
  const asset = error.asset.replace(SHARES, "");
  return error.reason === "short" ? `firm/${ctx.id} is short of ${asset}` : `firm/${ctx.id}'s ${asset} would overflow`;
}
