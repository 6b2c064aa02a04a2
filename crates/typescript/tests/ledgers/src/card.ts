// Steps with several changes, whose undos may leave one. It is the twin of the bank's card.

import { actor, ctx, Failure, internal, method, overlapping, Table, view } from "crankworks";

@actor
export class Card {
  funds = 0;
  rewards = { points: 0, revoked: 0 };
  isHeld = false;
  holds = new Table<string, boolean>();
  accounts = new Table<string, { cash: number; points: number }>();

  /** Takes one step, and then fails. */
  @method @overlapping async regret(how: string): Promise<void> {
    const me = ctx.me(Card);
    ctx.undoBy(me.refund(how), () => {
      this.funds -= 100;
      if (how === "row") this.holds.set("own", true);
      else if (how === "kept_row") ctx.keepOnFailure(() => this.holds.set("own", true));
      else if (how === "member") this.book(-100, 5);
      else if (how === "shared") this.hold("own");
      else this.rewards.points += 5;
    });
    if (how === "shared") ctx.keepOnFailure(() => me.hold("other").send());
    if (how === "second_step") ctx.undoBy(me.refund(""), () => (this.funds -= 100));
    await me.cash();
    throw new Failure("no, after all");
  }

  @internal refund(how: string): void {
    this.funds += 100;
    if (how === "whole") this.rewards.points -= 5;
    if (how === "revoked") this.rewards.revoked += 5;
    if (how === "member") this.book(100, 0);
    if (how === "shared") {
      this.holds.delete("own");
      this.isHeld = this.holds.has("other");
    }
  }

  @method enrol(): void {
    this.book(0, 0);
  }

  @internal hold(holder: string): void {
    this.holds.set(holder, true);
    this.isHeld = true;
  }

  @view cash(): number {
    return this.funds;
  }

  private book(cash: number, points: number): void {
    const old = this.accounts.get("own") ?? { cash: 0, points: 0 };
    this.accounts.set("own", { cash: old.cash + cash, points: old.points + points });
  }
}
