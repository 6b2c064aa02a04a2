// The TypeScript twin of `lib.rs`. The kernel's tests run both.

import { actor, ctx, ensure, Failure, type Forward, type i64, method, overlapping, TransferRefusal, type u32, type u64, type Undone, view } from "crankworks";

interface Order {
  shop: string;
  changes: [string, i64][];
  pause_ms: u32;
  commits: boolean;
  other: string;
}

@actor({ splitAbove: 60, movedBy: ["till"] })
export class Shop {
  visits: u32 = 0;

  @method static open(amounts: [string, u64][]): Shop {
    ctx.escrow.deposit(Object.fromEntries(amounts));
    return new Shop();
  }

  @method deposit(amounts: [string, u64][]): void {
    ctx.escrow.deposit(Object.fromEntries(amounts));
  }

  /** The same, but it goes on after a failure. */
  @method try_deposit(amounts: [string, u64][]): boolean {
    try {
      ctx.escrow.deposit(Object.fromEntries(amounts));
      return true;
    } catch {
      return false;
    }
  }

  /** Tries that, and fails in a later crank. */
  @method @overlapping async try_and_fail(amounts: [string, u64][]): Promise<void> {
    this.try_deposit(amounts);
    await ctx.sleep(1);
    throw new Error("no");
  }

  @method @overlapping async change({ changes }: Order): Promise<void> {
    await ctx.escrow.apply(Object.fromEntries(changes));
  }

  @method @overlapping async reserve({ changes, pause_ms, commits }: Order): Promise<void> {
    const hold = await ctx.escrow.hold(Object.fromEntries(changes));
    await ctx.sleep(pause_ms);
    await (commits ? hold.commit() : hold.release());
  }

  /** Makes the changes, by a hold or not, and waits for funds for as long as the pause. */
  @method @overlapping async await_funds([order, how]: [Order, string]): Promise<void> {
    const changes = Object.fromEntries(order.changes), until = Date.now() + order.pause_ms;
    if (how === "hold") await (await ctx.escrow.hold(changes, { until })).commit();
    else await ctx.escrow.apply(changes, { until });
  }

  /** Takes cash from a shop. */
  @method @overlapping async grab(from: string): Promise<void> {
    await ctx.transfer([{ type: Shop, from, to: ctx.id, asset: "cash", amount: 1 }]);
  }

  /** Makes the changes after the pause, from a timer. */
  @method later(order: Order): void {
    ctx.after(order.pause_ms, ctx.me(Shop).change(order));
  }

  /** The same, but it also pauses before it sets the timer. */
  @method @overlapping async much_later(order: Order): Promise<void> {
    await ctx.sleep(order.pause_ms);
    ctx.after(order.pause_ms, ctx.me(Shop).change(order));
  }

  /** Makes the changes here and their opposites at the other shop, or neither. */
  @method @overlapping async trade(order: Order): Promise<void | Undone> {
    const hold = await ctx.escrow.hold(Object.fromEntries(order.changes));
    try {
      await ctx.nearest(Shop, order.other).change({ ...order, changes: order.changes.map(([asset, change]) => [asset, -change]) });
    } catch (error) {
      if (!(error instanceof Failure && error.leftNoEffect)) throw error;
      await hold.release();
      return ctx.undone(error);
    }
    await hold.commit();
  }

  /** Takes some steps with the changes, and then fails. */
  @method @overlapping async regret([order, steps]: [Order, string[]]): Promise<void> {
    const changes = Object.fromEntries(order.changes), holds = [];
    for (const step of steps) {
      if (step === "apply") await ctx.escrow.apply(changes);
      else if (step === "hold") holds.push(await ctx.escrow.hold(changes));
      else if (step === "ask") void ctx.escrow.hold(changes);
      else if (step === "end") return;
      else if (step === "one") await ctx.escrow.apply({ stock: -1 });
      else if (step === "apply_undoable") await ctx.escrow.applyUndoable(changes);
      else if (step === "one_undoable") await ctx.escrow.applyUndoable({ stock: -1 });
      else if (step === "commit_undoable") await (await ctx.escrow.hold({ stock: -1 })).commitUndoable();
      else if (step === "try") await ctx.escrow.apply(changes).catch(() => {});
      else if (step === "release") await (await ctx.escrow.hold({ stock: -1 })).release();
      else if (step === "commit") await (await ctx.escrow.hold({ stock: -1 })).commit();
      else if (step === "release_later") {
        const hold = await ctx.escrow.hold({ stock: -1 });
        await ctx.sleep(0);
        await hold.release();
      } else if (step === "read") await ctx.actor(Till, "mirror").caller();
      else if (step === "join") await Promise.all([ctx.sleep(0), ctx.escrow.applyUndoable(changes)]);
      else if (step === "send") ctx.actor(Till, "mirror").locate(ctx.id).send();
      else if (step === "send_kept") ctx.keepOnFailure(() => ctx.actor(Till, "mirror").locate(ctx.id).send());
      else if (step === "visit") this.visits++;
      else if (step === "visit_undoable") ctx.undoBy(ctx.me(Shop).leave(), () => this.visits++);
      else if (step === "pause") await ctx.sleep(order.pause_ms);
      else if (step === "exists") ensure(ctx.exists, "there is no such shop");
      else if (step === "overflow") {
        try {
          ctx.escrow.deposit({ spare: 1n, stock: 9223372036854775807n });
        } catch {}
      } else await ctx.sleep(0);
    }
    throw new Failure("no, after all");
  }

  @method visit(): void {
    this.visits++;
  }

  @method leave(): void {
    this.visits--;
  }

  /** Its own id, and the id that a till sees when it calls. */
  @method @overlapping async names(): Promise<[string, string, boolean]> {
    return [ctx.id, await ctx.actor(Till, "mirror").caller(), ctx.exists];
  }

  @method split(): void {
    ctx.escrow.split();
  }

  @method @overlapping async merge(): Promise<void> {
    await ctx.escrow.merge();
  }

  @method close(): void {
    ctx.destroy();
  }

  @method @overlapping async merge_and_close(): Promise<void> {
    await ctx.escrow.merge();
    ctx.destroy();
  }

  @view stock(): { amounts: Record<string, u64>; holds: u64; is_split: boolean } {
    return { ...ctx.escrow.totals(), is_split: ctx.escrow.isSplit };
  }

  /** How many different assets it owns. */
  @view kinds(): u32 {
    return Object.keys(ctx.escrow.totals().amounts).length;
  }

  @view total(asset: string): u64 {
    return ctx.escrow.total(asset);
  }
}

/** Passes each order to the nearest part of its shop. */
@actor({ vats: 64, beside: Shop })
export class Till {
  /** Answers with the refusal, if there is one, unless it is `then` to fail. */
  @method @overlapping async transfer([legs, waitMs, then]: [[string, string, string, u64][], u32 | null, string]): Promise<string | null> {
    const until = waitMs === null ? undefined : Date.now() + waitMs;
    const transfer = ctx.transfer(legs.map(([from, to, asset, amount]) => ({ type: Shop, from, to, asset, amount })), { until });
    try {
      if (then !== "leave") await transfer;
    } catch (error) {
      if (then === "answer" && error instanceof TransferRefusal) return error.message;
      throw error;
    }
    if (then === "answer") return null;
    if (then !== "fail") await ctx.sleep(500);
    throw new Failure("no, after all");
  }

  @method await_funds(plan: [Order, string]): Forward<void> {
    return ctx.nearest(Shop, plan[0].shop).await_funds(plan).forward();
  }

  @method change(order: Order): Forward<void> {
    return ctx.nearest(Shop, order.shop).change(order).forward();
  }

  @method reserve(order: Order): Forward<void> {
    return ctx.nearest(Shop, order.shop).reserve(order).forward();
  }

  @method later(order: Order): Forward<void> {
    return ctx.nearest(Shop, order.shop).later(order).forward();
  }

  @method much_later(order: Order): Forward<void> {
    return ctx.nearest(Shop, order.shop).much_later(order).forward();
  }

  @method trade(order: Order): Forward<void> {
    return ctx.nearest(Shop, order.shop).trade(order).forward();
  }

  @method regret(plan: [Order, string[]]): Forward<void> {
    return ctx.nearest(Shop, plan[0].shop).regret(plan).forward();
  }

  @method visit(shop: string): Forward<void> {
    return ctx.nearest(Shop, shop).visit().forward();
  }

  @method names(shop: string): Forward<[string, string, boolean]> {
    return ctx.nearest(Shop, shop).names().forward();
  }

  @method visit_home(shop: string): Forward<void> {
    return ctx.actor(Shop, shop).visit().forward();
  }

  @method locate(shop: string): string {
    return ctx.locate(Shop, shop);
  }

  @method caller(): string {
    return ctx.caller.kind === "actor" ? ctx.caller.id : "";
  }
}
