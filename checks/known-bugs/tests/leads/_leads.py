"""The app and the few functions that these scripts share."""

from kit import *

RUST = r"""
use std::{future::{Future, poll_fn}, pin::pin, task::Poll, time::Duration};
use crankworks::{Context, Leg, Map, Result, bail, join};
#[crankworks::state]
#[derive(Default)]
pub struct Firm {}
#[crankworks::actor(split, moved_by(Deal))]
impl Firm {
    #[public] fn deposit(&self, ctx: Context<Self>, cash: u64) -> Result<()> { ctx.escrow().deposit([("cash", cash)]) }
    #[view] fn cash(&self, ctx: Context<Self>) -> u64 { ctx.escrow().total("cash") }
    /// Charges a wallet, but waits only 200 ms for that. With `holds`, it asks for a hold meanwhile.
    #[public] #[overlapping]
    async fn order(ctx: Context<Self>, holds: bool) -> Result<()> {
        let charge = async { ctx.actor::<Wallet>(&ctx.id()).charge_slowly().await };
        let hold = async { if holds { if let Ok(it) = ctx.escrow().until(ctx.now_ms() + 4000).hold([("cash", -5)]).await { it.commit().await } } };
        let (mut both, mut late) = (pin!(join(charge, hold)), pin!(ctx.sleep(Duration::from_millis(200))));
        poll_fn(|cx| if both.as_mut().poll(cx).is_ready() { Poll::Ready(()) } else { late.as_mut().poll(cx) }).await;
        ctx.sleep(Duration::from_millis(1500)).await;
        Ok(())
    }
}
#[crankworks::state]
#[derive(Default)]
pub struct Wallet { cash: i64, tries: Map<u64, i64> }
#[crankworks::actor]
impl Wallet {
    #[public] fn refund(&mut self, cash: i64) -> i64 { self.cash += cash; self.cash }
    #[view] fn cash(&self) -> i64 { self.cash }
    #[internal] #[overlapping]
    async fn charge_slowly(ctx: Context<Self>) -> Result<()> {
        ctx.with(|it| { it.cash -= 100; ctx.undo_by(ctx.me().refund(100)); })?;
        ctx.sleep(Duration::from_millis(3000)).await; Ok(())
    }
    #[internal]
    fn try_charge(&mut self, ctx: Context<Self>, notes: bool) -> bool {
        ctx.undo_by(ctx.me().refund(100));
        if notes { ctx.keep_on_failure(|| self.tries.insert(&ctx.now_ms(), &100)); }
        let can = self.cash >= 100;
        if can { self.cash -= 100 }
        can
    }
    #[public] fn work(&mut self, rounds: u64) -> u64 { (0..rounds).fold(1u64, |a, b| std::hint::black_box(a.wrapping_mul(31) ^ b)) }
    #[public] fn tell(&mut self, ctx: Context<Self>, (count, firms, length): (u32, usize, usize)) {
        let ids: Vec<String> = (0..firms).map(|it| format!("{it:0length$}")).collect();
        let ids: Vec<&str> = ids.iter().map(|it| it.as_str()).collect();
        for n in 0..count { ctx.emit_to::<Firm>(&ids, "t", &n); }
    }
}
#[crankworks::state]
#[derive(Default)]
pub struct Deal { is_done: bool }
#[crankworks::actor]
impl Deal {
    #[public] #[overlapping]
    async fn buy(ctx: Context<Self>, (wallet, notes): (String, bool)) -> Result<()> {
        if !ctx.actor::<Wallet>(&wallet).try_charge(notes).await? { bail!("too little cash") }
        Ok(())
    }
    /// Gives how many milliseconds after its deadline it was made.
    #[public] #[overlapping]
    async fn settle(ctx: Context<Self>, (from, to, ms): (String, String, u64)) -> Result<i64> {
        let deadline = ctx.now_ms() + ms;
        ctx.transfer([Leg::new::<Firm>(&from, &to, "cash", 100)]).until(deadline).await?;
        Ok(ctx.now_ms() as i64 - deadline as i64)
    }
    #[view] fn is_done(&self) -> bool { self.is_done }
    #[internal] #[overlapping]
    async fn job(ctx: Context<Self>) -> Result<()> { ctx.sleep(Duration::from_secs(3)).await; ctx.with(|it| it.is_done = true) }
    #[internal] #[overlapping]
    async fn watch(ctx: Context<Self>, job: String) -> Result<()> { while !ctx.actor::<Deal>(&job).is_done().await? {} Ok(()) }
    #[public] #[overlapping]
    async fn run(ctx: Context<Self>, watchers: u32) -> Result<()> {
        let job = format!("{}-job", ctx.id());
        let watch = |it| ctx.actor::<Deal>(&format!("{job}{it}")).watch(job.clone());
        let (a, b) = join(ctx.actor::<Deal>(&job).job(), crankworks::join_all((0..watchers).map(watch))).await;
        a.and(b.into_iter().collect())
    }
}
crankworks::app!("leads": Firm, Wallet, Deal);
"""
ASYNC = {"Prefer": "respond-async"}


class Leads(Live):
    def __init__(s, name, app=None, **options):
        super().__init__(name, app or built("leads", RUST), **{"nodes": 3, "kernels": 2, **options})

    def begin(s, path, args=None):
        r = s.call(path, args, headers=ASYNC)
        assert r[0] == 202, (path, r)
        return r[1]["request"]

    def poll(s, request):
        return s.req("GET", f"/v1/requests/{request}")

    def outcome(s, request, limit=30):
        until(lambda: s.poll(request)[0] not in (0, 202, 429, 503, 504), limit)
        return s.poll(request)
