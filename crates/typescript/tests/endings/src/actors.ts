// For the kernel's tests of how actors, waits and requests end.
import { actor, ctx, ensure, type Forward, internal, method, overlapping, type u64, view } from "crankworks";

@actor
export class Round {
  status = "new";

  @method reset(keepsEvent: boolean): void {
    this.status = "over";
    if (keepsEvent) ctx.keepOnFailure(() => ctx.emit("ended", null));
    else ctx.emit("ended", null);
    ctx.destroy();
    ctx.after(100, ctx.me(Round).begin());
  }

  @internal begin(): void {
    this.status = "begun";
  }

  @view shown(): string {
    return this.status;
  }
}

@actor({ split: true })
export class Wallet {
  constructor(public owner: string) {}

  @method static open(owner: string): Wallet {
    return new Wallet(owner);
  }

  @internal split(): void {
    ctx.escrow.split();
  }

  @internal close(): void {
    ctx.destroy();
  }

  @internal static async credit(cash: number): Promise<void> {
    ensure(ctx.exists, "no such wallet");
    await ctx.escrow.apply({ cash });
  }
}

@actor
export class Clerk {
  @method async close([id, splitsFirst]: [string, boolean]): Promise<void> {
    if (splitsFirst) await ctx.actor(Wallet, id).split();
    await ctx.actor(Wallet, id).close();
  }

  @method async pay(wallet: string): Promise<void> {
    await ctx.nearest(Wallet, wallet).credit(100);
  }

  @method async collect(debtor: string): Promise<void> {
    await ctx.actor(Debtor, debtor).settleInTime();
  }

  @method async closeInbox([inbox, writer, writesFirst]: [string, string, boolean]): Promise<void> {
    if (writesFirst) await ctx.actor(Clerk, writer).write(inbox);
    await ctx.actor(Inbox, inbox).close();
    if (!writesFirst) await ctx.actor(Clerk, writer).write(inbox);
  }

  @internal write(inbox: string): void {
    ctx.emitTo(Inbox, [inbox], "statement", null);
  }
}

@actor
export class Inbox {
  owner = "";

  @method open(owner: string): void {
    this.owner = owner;
  }

  @internal close(): void {
    ctx.destroy();
  }
}

@actor({ split: true })
export class Debtor {
  due = 0;
  lastTried = 0;

  @method fund(cash: u64): void {
    ctx.escrow.deposit({ cash });
  }

  @method agree(due: number): void {
    this.due = due;
  }

  @method async settle(): Promise<void> {
    this.lastTried = Date.now();
    await ctx.escrow.apply({ cash: -100 }, { until: this.due });
  }

  @internal async settleInTime(): Promise<void> {
    await ctx.escrow.apply({ cash: -100 }, { until: Date.now() + this.due });
  }
}

@actor
export class Trader {
  cash = 100;
  routed = 0;

  @method @overlapping async trade([broker, ...order]: [string, string, boolean]): Promise<void> {
    await ctx.me(Trader).reserve();
    await ctx.sleep(1000);
    await ctx.actor(Trader, broker).route(order).timeout(1000);
  }

  @internal reserve(): void {
    ctx.undoBy(ctx.me(Trader).credit(), () => (this.cash -= 100));
  }

  @internal route([payee, isForWorkflow]: [string, boolean]): Forward<void> {
    this.routed++;
    const to = ctx.actor(Trader, payee);
    return (isForWorkflow ? to.creditLater() : to.credit()).forward();
  }

  @internal credit(): void {
    this.cash += 100;
  }

  @internal @overlapping async creditLater(): Promise<void> {
    await ctx.sleep(1);
    this.cash += 100;
  }

  @view balance(): number {
    return this.cash;
  }
}
