// Handlers that end while work of theirs is still under way. Each payment credits another, and then debits us.

import { actor, ctx, Failure, type Forward, internal, method, overlapping, type Undone } from "crankworks";

@actor
export class Errand {
  debits = 0;

  @internal credit(): void {}

  private async pay(): Promise<void> {
    await ctx.actor(Errand, "other").credit();
    this.debits++;
  }

  @method @overlapping async caught(): Promise<string> {
    return Promise.all([this.pay(), Promise.reject(new Failure("no"))]).then(() => "done", () => "caught");
  }

  @method @overlapping each(): number[] {
    const done: number[] = [];
    [1, 2].forEach(async (number) => done.push((await this.pay(), number)));
    return done;
  }

  @method @overlapping later(): void {
    void ctx.sleep(5).then(() => this.pay());
  }

  @method @overlapping laterOrNever(): void {
    void Promise.race([ctx.sleep(5), new Promise(() => {})]).then(() => this.pay());
  }

  @method @overlapping async outrun(): Promise<void> {
    await Promise.race([ctx.sleep(5), this.pay()]);
  }

  @method @overlapping async inTime(): Promise<void> {
    await Promise.race([this.pay(), ctx.sleep(3_600_000)]);
  }

  @method @overlapping passOn(): Forward<void> {
    void this.pay();
    return ctx.actor(Errand, "other").credit().forward();
  }

  @method @overlapping failLater(): void {
    void this.pay().then(() => Promise.reject(new Failure("too late")));
  }

  @method @overlapping disown(): Undone {
    void this.pay();
    return ctx.undone("nothing has happened");
  }
}
