"""The app and the few functions that the scripts about money share."""

from kit import *

RUST = r"""
use std::{collections::BTreeMap, time::Duration};
use crankworks::{Answer, Context, Leg, Map, Result, bail, ensure, join};

/// Amounts in an escrow.
#[crankworks::state]
pub struct Firm {}

#[crankworks::actor(split, moved_by(Deal))]
impl Firm {
    #[public]
    fn open(ctx: Context<Self>, assets: BTreeMap<String, u64>) -> Result<Self> { ctx.escrow().deposit(assets)?; Ok(Self {}) }
    #[public]
    fn deposit(&self, ctx: Context<Self>, assets: BTreeMap<String, u64>) -> Result<()> { ctx.escrow().deposit(assets) }
    #[public]
    fn split(&self, ctx: Context<Self>) -> Result<()> { ctx.escrow().split() }
    #[public] #[overlapping]
    async fn merge(ctx: Context<Self>) -> Result<()> { ctx.escrow().merge().await }
    #[public]
    fn close(&self, ctx: Context<Self>) { ctx.destroy() }
    #[public] #[overlapping]
    async fn change(ctx: Context<Self>, changes: BTreeMap<String, i64>) -> Result<()> {
        ensure!(ctx.exists(), "there is no such firm");
        Ok(ctx.escrow().apply_undoable(changes).await?)
    }
    #[internal(Deal)] #[overlapping]
    async fn fee(ctx: Context<Self>, deal: String) -> Result<()> {
        ctx.actor::<Deal>(&deal).change(Vec::new()).await?;
        ensure!(ctx.exists(), "there is no such firm");
        Ok(ctx.escrow().apply([("cash", -100)]).await?)
    }
    /// `Purse::receive` of docs/guide/splitting.md.
    #[public] #[overlapping]
    async fn receive(ctx: Context<Self>, cash: u32) -> Result<()> { Ok(ctx.escrow().apply([("cash", i64::from(cash))]).await?) }
    /// `Purse::pay` of the same page.
    #[public] #[overlapping]
    async fn pay(ctx: Context<Self>, (to, cash): (String, u32)) -> Result<Answer<()>> {
        let hold = ctx.escrow().hold([("cash", -i64::from(cash))]).await?;
        match ctx.nearest::<Firm>(&to).receive(cash).await {
            Ok(()) => { hold.commit().await; Ok(Answer::Value(())) }
            Err(error) if error.left_no_effect() => { hold.release().await; Ok(Answer::Undone(error)) }
            Err(error) => Err(error),
        }
    }
    #[view]
    fn assets(&self, ctx: Context<Self>) -> BTreeMap<String, u64> { ctx.escrow().totals().amounts }
}

/// Amounts in fields and rows.
#[crankworks::state]
pub struct Wallet { cash: i64, points: i64, bills: Map<String, i64> }

#[crankworks::actor]
impl Wallet {
    #[public]
    fn open(ctx: Context<Self>, cash: i64) -> Self { ctx.undo_by(ctx.me().close()); Self { cash, points: 0, bills: Map::new() } }
    #[public]
    fn close(&self, ctx: Context<Self>) { ctx.destroy() }
    #[public]
    fn add(&mut self, cash: i64) { self.cash += cash; }
    #[public]
    fn bill(&mut self, name: String) { self.bills.insert(&name, &100); }
    #[internal]
    fn charge(&mut self, ctx: Context<Self>, points: i64) { self.cash -= 100; self.points += points; ctx.undo_by(ctx.me().add(100)); }
    /// Pays a bill if it is open. With `careful`, it touches the row only then.
    #[internal]
    fn settle(&mut self, ctx: Context<Self>, (name, careful): (String, bool)) {
        ctx.undo_by(ctx.me().add(100));
        let due = self.bills.get(&name);
        self.cash -= due.unwrap_or(0);
        if due.is_some() || !careful { self.bills.remove(&name); }
    }
    #[public] #[isolated]
    async fn add_twice(ctx: Context<Self>, joined: bool) -> Result<()> {
        let once = || async move { let old = ctx.read(|it| it.cash)?; ctx.yield_now().await; ctx.with(|it| it.cash = old + 100) };
        if joined { let (a, b) = join(once(), once()).await; a.and(b) } else { once().await?; once().await }
    }
    /// Looks at the cash, and leaves the rest to another method of this wallet.
    #[public] #[isolated]
    async fn withdraw(ctx: Context<Self>, (deal, forwards): (String, bool)) -> Result<Answer<()>> {
        ensure!(ctx.read(|it| it.cash)? >= 100, "too little cash");
        let call = ctx.me().pay_out(deal);
        if forwards { Ok(call.forward()) } else { call.await.map(Answer::Value) }
    }
    #[internal(Wallet)] #[isolated]
    async fn pay_out(ctx: Context<Self>, deal: String) -> Result<()> {
        ctx.actor::<Deal>(&deal).change(Vec::new()).await?;
        ctx.with(|it| it.cash -= 100)
    }
    #[view]
    fn funds(&self) -> (i64, i64) { (self.cash, self.points) }
}

#[crankworks::state]
#[derive(Default)]
pub struct Deal { verdict: Option<bool> }

type Move = (String, String, String, u64);
fn leg((from, to, asset, amount): &Move) -> Leg { Leg::new::<Firm>(from, to, asset, *amount) }
async fn approval(ctx: Context<Deal>) -> Result<()> {
    ctx.wait_until(Duration::from_secs(600), |it| it.verdict.is_some()).await?;
    ensure!(ctx.read(|it| it.verdict)? == Some(true), "it was not approved");
    Ok(())
}

#[crankworks::actor]
impl Deal {
    #[public]
    fn decide(&mut self, verdict: bool) { self.verdict = Some(verdict); }
    #[view]
    fn is_decided(&self) -> bool { self.verdict.is_some() }

    /// Makes undoable changes one after another, and then needs approval.
    #[public] #[overlapping]
    async fn change(ctx: Context<Self>, steps: Vec<(String, BTreeMap<String, i64>)>) -> Result<()> {
        for (firm, changes) in steps { ctx.nearest::<Firm>(&firm).change(changes).await?; }
        approval(ctx).await
    }
    #[public] #[overlapping]
    async fn transfer(ctx: Context<Self>, (legs, wait_ms): (Vec<Move>, u64)) -> Result<()> {
        Ok(ctx.transfer(legs.iter().map(leg)).until(ctx.now_ms() + wait_ms).await?)
    }
    /// Makes two transfers, each as soon as its payer has the funds, and then needs approval.
    #[public] #[overlapping]
    async fn both(ctx: Context<Self>, (first, second, joined): (Move, Move, bool)) -> Result<()> {
        let make = |it: &Move| ctx.transfer([leg(it)]).until(ctx.now_ms() + 60_000);
        if joined { let (a, b) = join(make(&first), make(&second)).await; a.and(b)? } else { make(&first).await?; make(&second).await? }
        approval(ctx).await
    }
    #[public] #[overlapping]
    async fn final_transfer(ctx: Context<Self>, (it, when): (Move, String)) -> Result<()> {
        if when == "before" { ctx.point_of_no_return(); }
        ctx.transfer([leg(&it)]).await?;
        ctx.point_of_no_return();
        if when == "yield" { ctx.yield_now().await; }
        bail!("a later step has failed")
    }
    #[public] #[overlapping]
    async fn charge(ctx: Context<Self>, (wallet, points): (String, i64)) -> Result<()> {
        ctx.actor::<Wallet>(&wallet).charge(points).await?;
        approval(ctx).await
    }
    #[public] #[overlapping]
    async fn fee(ctx: Context<Self>, firm: String) -> Result<()> { ctx.nearest::<Firm>(&firm).fee(ctx.id()).await }
    #[public] #[overlapping]
    async fn pay_and_fail(ctx: Context<Self>, (from, to, has_undo): (String, String, bool)) -> Result<()> {
        ctx.actor::<Firm>(&from).change([("cash".into(), -100)].into()).await?;
        let payee = ctx.actor::<Firm>(&to);
        if has_undo { payee.change([("cash".into(), 100)].into()).await? } else { payee.receive(100).await? }
        bail!("a later step has failed")
    }
    #[public] #[overlapping]
    async fn enrol(ctx: Context<Self>, wallet: String) -> Result<()> {
        ctx.actor::<Wallet>(&wallet).open(0).await?;
        approval(ctx).await
    }
    #[public] #[overlapping]
    async fn settle(ctx: Context<Self>, (wallet, bill, careful): (String, String, bool)) -> Result<()> {
        ctx.actor::<Wallet>(&wallet).settle((bill, careful)).await?;
        bail!("a later step has failed")
    }

    /// Asks another deal until that is decided. It changes nothing.
    #[public] #[overlapping]
    async fn watch(ctx: Context<Self>, other: String) -> Result<()> {
        while !ctx.actor::<Deal>(&other).is_decided().await? {}
        Ok(())
    }
    #[public] #[overlapping]
    async fn call_watch(ctx: Context<Self>, (workers, other): (Vec<String>, String)) -> Result<()> {
        crankworks::join_all(workers.iter().map(|it| ctx.actor::<Deal>(it).watch(other.clone()))).await.into_iter().collect()
    }
    #[public]
    fn forward_watch(ctx: Context<Self>, (worker, other): (String, String)) -> Answer<()> {
        ctx.actor::<Deal>(&worker).watch(other).forward()
    }
}
/// An escrow that needs no opening.
#[crankworks::state]
#[derive(Default)]
pub struct Holder {}

#[crankworks::actor(split, moved_by(Holder))]
impl Holder {
    /// Has so many issuers each pay so many holders, once they have the cash. With `sleeps`, each holder runs a handler that waits instead.
    #[public] #[overlapping]
    async fn pay_all(ctx: Context<Self>, (issuers, holders, sleeps): (u32, u32, bool)) -> Result<()> {
        let pay = |it| ctx.actor::<Holder>(&format!("issuer{it}")).pay((holders, sleeps));
        crankworks::join_all((0..issuers).map(pay)).await.into_iter().collect()
    }
    #[internal] #[overlapping]
    async fn pay(ctx: Context<Self>, (holders, sleeps): (u32, bool)) -> Result<()> {
        let (ids, me) = ((0..holders).map(|it| format!("h{it}")), ctx.id());
        if sleeps { return crankworks::join_all(ids.map(|it| ctx.actor::<Holder>(&it).nap())).await.into_iter().collect(); }
        Ok(ctx.transfer(ids.map(|it| Leg::new::<Holder>(&me, &it, "cash", 1))).until(ctx.now_ms() + 3_600_000).await?)
    }
    #[internal] #[overlapping]
    async fn nap(ctx: Context<Self>) { ctx.sleep(Duration::from_secs(3600)).await }
}
crankworks::app!("money": Firm, Wallet, Deal, Holder);
"""


class Money(Live):
    def __init__(s, name, **options):
        super().__init__(name, built("money", RUST), **{"nodes": 3, "kernels": 3, **options})

    def begin(s, path, args=None, waits_for="condition"):
        """Makes a call that is to wait, and gives its request once it does."""
        r = s.call(path, args, headers={"Prefer": "respond-async"})
        assert r[0] == 202, (path, r)
        request = r[1]["request"]
        waits = lambda: any(
            it["request"] == request
            and any(waits_for in (w["for"], w["asset"] and "funds") for w in it["waits"])
            for it in s.req("GET", "/v1/tasks")[1]["tasks"]
        )
        assert not waits_for or until(waits, 20), (
            path,
            "does not wait",
            s.req("GET", f"/v1/requests/{request}"),
        )
        return request

    def outcome(s, request, limit=30):
        """Gives `ok`, `failed` or `stalled`, and the detail."""
        assert until(
            lambda: s.req("GET", f"/v1/requests/{request}")[0] not in (0, 202, 429, 503, 504), limit
        ), "the request does not end"
        status, body = s.req("GET", f"/v1/requests/{request}")
        return ("ok", None) if status == 200 else (body["outcome"], body["detail"])

    def cancel(s, request):
        return s.req("POST", f"/v1/requests/{request}/cancel", "{}", timeout=40)

    def cash(s, firm):
        r = s.req("GET", f"/v1/actors/firm/{firm}/assets")
        assert r[0] == 200 or "does not exist" in str(r[1]), r
        return r[1]["result"].get("cash", 0) if r[0] == 200 else 0
