"""The same wallet in both languages, and a request that charges it, does as it is told, and fails."""

import time

from kit import Live, built

TYPESCRIPT = """
import { actor, ctx, ensure, type Forward, internal, method, overlapping, type Timer, view } from "crankworks";
@actor export class Wallet {
  funds = 0;
  expiry: Timer | null = null;
  @view cash(): number { return this.funds; }
  @method refund(cents: number): void { this.funds += cents; }
  @internal charge(): void { ctx.undoBy(ctx.me(Wallet).refund(100), () => (this.funds -= 100)); }
  @internal @overlapping async slow(): Promise<void> {
    await ctx.me(Wallet).charge();
    await ctx.sleep(600);
  }
  @internal reserve(ms: number): void {
    ctx.undoBy(ctx.me(Wallet).refund(100), () => (this.funds -= 100));
    this.expiry = ctx.after(ms, ctx.me(Wallet).refund(100));
  }
  @internal confirm(): void { ctx.cancel(this.expiry!); }
  @internal withdraw(): void { ctx.undoBy(ctx.me(Wallet).deposit(100), () => (this.funds -= 100)); }
  @internal deposit(cents: number): Forward<void> { return ctx.me(Wallet).book(cents).forward(); }
  @internal take(): void { ctx.undoBy(ctx.me(Wallet).give(100), () => (this.funds -= 100)); }
  @internal @overlapping async give(cents: number): Promise<void> {
    await ctx.me(Wallet).book(cents);
    ctx.emit("given", cents);
  }
  @internal book(cents: number): void { ctx.undoBy(ctx.me(Wallet).refund(-cents), () => (this.funds += cents)); }
}
@actor export class Deal {
  @method @overlapping async run(id: string): Promise<void> {
    const wallet = ctx.actor(Wallet, id);
    for (const step of id.split("-")) {
      if (step == "charge") await wallet.charge();
      if (step == "refund") await wallet.refund(100);
      if (step == "joined") await Promise.all([wallet.charge(), wallet.refund(100)]);
      if (step == "timeout") try { await wallet.slow().timeout(200); } catch {}
      if (step == "brief") await wallet.reserve(300);
      if (step == "reserve") await wallet.reserve(3_600_000);
      if (step == "confirm") await wallet.confirm();
      if (step == "withdraw") await wallet.withdraw();
      if (step == "deposit") await wallet.deposit(100);
      if (step == "take") await wallet.take();
      if (step == "give") await wallet.give(100);
      if (step == "book") await wallet.book(100);
      if (step == "event") ctx.emit("noted", 0);
    }
    await ctx.sleep(1);
    ensure(false, "the next step failed");
  }
}
"""
RUST = """
use std::time::Duration;
use crankworks::{Answer, Context, Result, Timer, bail, join};
#[crankworks::state]
#[derive(Default)]
pub struct Wallet { funds: i64, expiry: Option<Timer> }
#[crankworks::actor]
impl Wallet {
    #[view] fn cash(&self) -> i64 { self.funds }
    #[public] fn refund(&mut self, cents: i64) { self.funds += cents; }
    #[internal] fn charge(&mut self, ctx: Context<Self>) { self.funds -= 100; ctx.undo_by(ctx.me().refund(100)); }
    #[internal] #[overlapping]
    async fn slow(ctx: Context<Self>) -> Result<()> {
        ctx.me().charge().await?;
        ctx.sleep(Duration::from_millis(600)).await;
        Ok(())
    }
    #[internal] fn reserve(&mut self, ctx: Context<Self>, ms: u64) {
        self.funds -= 100;
        ctx.undo_by(ctx.me().refund(100));
        self.expiry = Some(ctx.after(Duration::from_millis(ms), |me| me.refund(100)));
    }
    #[internal] fn confirm(&mut self, ctx: Context<Self>) { ctx.cancel(self.expiry.take().unwrap()); }
    #[internal] fn withdraw(&mut self, ctx: Context<Self>) { self.funds -= 100; ctx.undo_by(ctx.me().deposit(100)); }
    #[internal] fn deposit(ctx: Context<Self>, cents: i64) -> Answer<()> { ctx.me().book(cents).forward() }
    #[internal] fn take(&mut self, ctx: Context<Self>) { self.funds -= 100; ctx.undo_by(ctx.me().give(100)); }
    #[internal] #[overlapping]
    async fn give(ctx: Context<Self>, cents: i64) -> Result<()> {
        ctx.me().book(cents).await?;
        ctx.emit("given", &cents);
        Ok(())
    }
    #[internal] fn book(&mut self, ctx: Context<Self>, cents: i64) { self.funds += cents; ctx.undo_by(ctx.me().refund(-cents)); }
}
#[crankworks::state]
#[derive(Default)]
pub struct Deal {}
#[crankworks::actor]
impl Deal {
    #[public] #[overlapping]
    async fn run(ctx: Context<Self>, id: String) -> Result<()> {
        let wallet = || ctx.actor::<Wallet>(&id);
        for step in id.split('-') {
            match step {
                "charge" => wallet().charge().await?,
                "refund" => wallet().refund(100).await?,
                "joined" => { let (a, b) = join(wallet().charge(), wallet().refund(100)).await; a.and(b)? }
                "timeout" => _ = wallet().slow().timeout(Duration::from_millis(200)).await,
                "brief" => wallet().reserve(300).await?,
                "reserve" => wallet().reserve(3_600_000).await?,
                "confirm" => wallet().confirm().await?,
                "withdraw" => wallet().withdraw().await?,
                "deposit" => wallet().deposit(100).await?,
                "take" => wallet().take().await?,
                "give" => wallet().give(100).await?,
                "book" => wallet().book(100).await?,
                _ => ctx.emit("noted", &0),
            }
        }
        ctx.yield_now().await;
        bail!("the next step failed")
    }
}
crankworks::app!("wallets": Wallet, Deal);
"""


def gains(name: str, *stories: str) -> dict[tuple[str, str], int]:
    """What the wallet has gained once the request has stalled, by language and story."""
    seen = {}
    for language, source in (("rust", RUST), ("typescript", TYPESCRIPT)):
        cluster = Live(name, built("wallets", source, language), nodes=1, kernels=2)
        for story in stories:
            outcome, gain, _ = cluster.attempt(f"{language} {story}", "deal/d/run", story, 1000)
            assert outcome == "stalled", outcome
            seen[language, story] = gain
        cluster.stop()
        time.sleep(0.2)
    return seen
