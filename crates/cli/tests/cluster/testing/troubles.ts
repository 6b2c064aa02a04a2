import { actor, ctx, ensure, method, overlapping, type u64 } from "crankworks";

@actor
export class Trouble {
  touched = false;

  @method echo(number: u64): u64 {
    return number;
  }

  @method refuse(): void {
    ensure(false, "no");
  }

  @method pester(): void {
    ctx.actor(Trouble, "other").refuse().send();
  }

  @method @overlapping async stall(): Promise<void> {
    this.touched = true;
    await ctx.actor(Trouble, "other").refuse();
  }

  @method @overlapping async doze(): Promise<void> {
    await ctx.sleep(400_000);
  }

  @method @overlapping async rate(): Promise<string> {
    return (await ctx.fetch("http://bank.test/rate")).text;
  }

  @method cry(): void {
    ctx.emit("cried", ctx.id);
  }

  @method async chorus(): Promise<void> {
    for (const id of "abcdefgh") await ctx.actor(Trouble, id).cry();
  }

  @method own(): void {
    if (!("principal" in ctx.caller) || ctx.caller.principal !== ctx.id) ctx.forbid("not yours");
  }
}
