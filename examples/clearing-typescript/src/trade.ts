// A clearing house: credit limits, frozen accounts, lots, fees, amendments, busts and netting. `../../clearing` is the same in Rust.
//
//     curl -d '{"cash": 1000, "limit": 500}' localhost:7401/v1/actors/account/ada/open
//     curl -d '{"cash": 0, "limit": 0, "holdings": {"ACME": 20}}' localhost:7401/v1/actors/account/bob/open
//     curl -d '{"buyer": "ada", "seller": "bob", "symbol": "ACME", "qty": 5, "price": 100}' localhost:7401/v1/actors/trade/t1/execute
//     curl -d '{"qty": 4, "price": 90}' localhost:7401/v1/actors/trade/t1/amend
//     curl -X POST localhost:7401/v1/actors/trade/t1/bust
//     curl localhost:7401/v1/actors/account/ada/statement
//
// Every method is a transaction, and money is kept in plain fields. If one account refuses, no other has changed, so there
// is no line here for undoing, locking or retrying. `example-loads clearing` loads it, and checks its books.

import { actor, ctx, ensure, Failure, method, type u32, view } from "crankworks";
import { Account } from "./account.ts";
import { Net } from "./net.ts";
import { check, type Terms } from "./terms.ts";

/** One trade, which settles by itself. */
@actor({ vats: 1024 })
export class Trade {
  private agreed: Terms | null = null;
  private isBusted = false;

  /** Moves the cash and the shares, and charges both firms the fee. */
  @method async execute(terms: Terms): Promise<void> {
    check(terms);
    if (this.agreed !== null) throw new Failure(`trade ${ctx.id} has been executed already`);
    this.agreed = terms;
    announce("executed", terms);
    await new Net().add(terms).post();
  }

  /** Changes the size or the price. Each firm needs to afford only the difference. */
  @method async amend({ qty, price }: { qty: u32; price: u32 }): Promise<void> {
    const old = this.standingTerms(), amended = { ...old, qty, price };
    check(amended);
    this.agreed = amended;
    announce("amended", amended);
    await new Net().reverse(old).add(amended).post();
  }

  /** Reverses the trade for good. This fails if the buyer has sold the shares on, or the seller has spent the cash. */
  @method async bust(): Promise<void> {
    const terms = this.standingTerms();
    this.isBusted = true;
    announce("busted", terms);
    await new Net().reverse(terms).post();
  }

  /** Its terms, if it has been executed and not busted. */
  @view terms(): Terms | null {
    return this.isBusted ? null : this.agreed;
  }

  private standingTerms(): Terms {
    const terms = this.terms();
    ensure(terms !== null, `trade ${ctx.id} does not stand`);
    return terms;
  }
}

function announce(topic: string, terms: Terms): void {
  ctx.emitTo(Account, [terms.buyer, terms.seller], topic, terms);
}
