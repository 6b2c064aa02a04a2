"""Firms with escrows, for the scripts about transfers that outlast their actors."""

from _tills import *

FIRMS = r"""
use std::collections::BTreeMap;
use crankworks::{Context, Leg, Result, bail};

#[crankworks::state]
pub struct Firm { purse: i64, attempts: u64 }

#[crankworks::actor(split, moved_by(Firm))]
impl Firm {
    #[public]
    fn open(ctx: Context<Self>, assets: BTreeMap<String, u64>) -> Result<Self> {
        ctx.escrow().deposit(assets)?;
        Ok(Self { purse: 30, attempts: 0 })
    }
    #[public]
    fn deposit(&self, ctx: Context<Self>, assets: BTreeMap<String, u64>) -> Result<()> { ctx.escrow().deposit(assets) }
    #[public]
    fn close(&self, ctx: Context<Self>) { ctx.destroy() }
    /// Buys 5 shares for 100, as soon as both sides can.
    #[public] #[overlapping]
    async fn buy(ctx: Context<Self>, seller: String) -> Result<()> {
        let me = ctx.id();
        let legs = [Leg::new::<Firm>(&me, &seller, "cash", 100), Leg::new::<Firm>(&seller, &me, "shares", 5)];
        Ok(ctx.transfer(legs).until(ctx.now_ms() + 8_000).await?)
    }
    #[public] #[overlapping]
    async fn fee(ctx: Context<Self>, _seller: String) -> Result<()> {
        Ok(ctx.escrow().until(ctx.now_ms() + 8_000).apply([("cash", -100)]).await?)
    }
    #[view]
    fn assets(&self, ctx: Context<Self>) -> BTreeMap<String, u64> { ctx.escrow().totals().amounts }

    #[internal]
    fn charge(&mut self, ctx: Context<Self>, counts: bool) -> bool {
        ctx.undo_by(ctx.me().refund());
        if counts { ctx.keep_on_failure(|| self.attempts += 1); }
        if self.purse < 100 { return false; }
        self.purse -= 100;
        true
    }
    #[internal]
    fn refund(&mut self) { self.purse += 100; }
    #[public] #[overlapping]
    async fn bill(ctx: Context<Self>, (payer, counts): (String, bool)) -> Result<()> {
        if !ctx.actor::<Firm>(&payer).charge(counts).await? { bail!("it cannot pay") }
        Ok(())
    }
    #[view]
    fn purse(&self) -> i64 { self.purse }

    #[public]
    fn subscribe(&self, ctx: Context<Self>) { ctx.after(std::time::Duration::ZERO, |me| me.renew()); }
    #[internal] #[overlapping]
    async fn renew(ctx: Context<Self>) -> Result<()> { Ok(ctx.escrow().apply([("cash", -100)]).await?) }
}
crankworks::app!("firms": Firm);
"""


def firms() -> Tills:
    return Tills("firms", built("firms", FIRMS), nodes=3, kernels=2)
