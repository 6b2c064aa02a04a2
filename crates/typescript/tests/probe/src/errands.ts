// Handlers that end while work of theirs is still under way. Each payment credits another, and then debits us.

import { actor, ctx, Failure, type Forward, internal, method, type Undone } from "crankworks";

@actor
export class Errand {
  debits = 0;

  @internal credit(): void {}

  private async pay(): Promise<void> {
    await ctx.actor(Errand, "other").credit();
    this.debits++;
  }

  @method async caught(): Promise<string> {
    return Promise.all([this.pay(), Promise.reject(new Failure("no"))]).then(() => "done", () => "caught");
  }

  @method each(): number[] {
    const done: number[] = [];
    [1, 2].forEach(async (number) => done.push((await this.pay(), number)));
    return done;
  }

  @method later(): void {
    void ctx.sleep(5).then(() => this.pay());
  }

  @method laterOrNever(): void {
    void Promise.race([ctx.sleep(5), new Promise(() => {})]).then(() => this.pay());
  }

  @method async outrun(): Promise<void> {
    await Promise.race([ctx.sleep(5), this.pay()]);
  }

  @method async inTime(): Promise<void> {
    await Promise.race([this.pay(), ctx.sleep(3_600_000)]);
  }

  @method passOn(): Forward<void> {
    void this.pay();
    return ctx.actor(Errand, "other").credit().forward();
  }

  @method failLater(): void {
    void this.pay().then(() => Promise.reject(new Failure("too late")));
  }

  @method disown(): Undone {
    void this.pay();
    return ctx.undone("nothing has happened");
  }
}
