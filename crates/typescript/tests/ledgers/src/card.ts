// Steps with several changes, whose undos leave some. It is the twin of the bank's card.

import { actor, ctx, Failure, internal, method, overlapping, view } from "crankworks";

@actor
export class Card {
  cash = 0;
  /** What this means depends on the case. */
  number = 0;

  /** Takes one step, and then fails. */
  @method @overlapping async regret(how: string): Promise<void> {
    const me = ctx.me(Card);
    if (how === "own_status") this.begin();
    ctx.undoBy(me.refund(), () => {
      this.cash -= 100;
      this.number = how === "highest_debt" ? Math.max(this.number, -this.cash) : this.number + 1;
    });
    await me.books();
    throw new Failure("no, after all");
  }

  /** Its undo takes back what that of its callee leaves. */
  @method @overlapping async delegate(): Promise<void> {
    this.begin();
    await ctx.me(Card).regret("callers_status");
  }

  @internal reset(): void {
    this.number = 0;
  }

  @internal refund(): void {
    this.cash += 100;
  }

  @view books(): number[] {
    return [this.cash, this.number];
  }

  private begin(): void {
    ctx.undoBy(ctx.me(Card).reset(), () => (this.number = 1));
  }
}
