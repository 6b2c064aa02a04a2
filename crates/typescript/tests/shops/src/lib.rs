//! The Rust twin of `shops.ts`. The kernel's tests run both.

#![allow(missing_docs, reason = "a test's app")]

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use crankworks::{Answer, Caller, Context, Leg, Location, Result};

#[crankworks::data]
#[derive(Clone)]
pub struct Order {
    shop: String,
    changes: Vec<(String, i64)>,
    pause_ms: u32,
    commits: bool,
    other: String,
}

/// From, to, asset and amount.
type Legs = Vec<(String, String, String, u64)>;

#[crankworks::data]
pub struct Stock {
    amounts: BTreeMap<String, u64>,
    holds: u64,
    is_split: bool,
}

#[crankworks::state]
pub struct Shop {
    visits: u32,
}

#[crankworks::actor(split_above = 60, moved_by(Till))]
impl Shop {
    #[public]
    fn open(ctx: Context<Self>, amounts: Vec<(String, u64)>) -> Result<Self> {
        ctx.escrow().deposit(amounts)?;
        Ok(Self { visits: 0 })
    }

    #[public]
    fn deposit(&self, ctx: Context<Self>, amounts: Vec<(String, u64)>) -> Result<()> {
        ctx.escrow().deposit(amounts)
    }

    /// The same, but it goes on after a failure.
    #[public]
    fn try_deposit(&self, ctx: Context<Self>, amounts: Vec<(String, u64)>) -> bool {
        ctx.escrow().deposit(amounts).is_ok()
    }

    /// Tries that, and fails in a later crank.
    #[public]
    #[overlapping]
    async fn try_and_fail(ctx: Context<Self>, amounts: Vec<(String, u64)>) -> Result<()> {
        _ = ctx.escrow().deposit(amounts);
        ctx.sleep(Duration::from_millis(1)).await;
        Err(crankworks::Error::new("no"))
    }

    #[public]
    #[overlapping]
    async fn change(ctx: Context<Self>, order: Order) -> Result<()> {
        Ok(ctx.escrow().apply(order.changes).await?)
    }

    #[public]
    #[overlapping]
    async fn reserve(ctx: Context<Self>, order: Order) -> Result<()> {
        let hold = ctx.escrow().hold(order.changes).await?;
        ctx.sleep(Duration::from_millis(order.pause_ms.into())).await;
        match order.commits {
            true => hold.commit().await,
            false => hold.release().await,
        }
        Ok(())
    }

    /// Makes the changes, by a hold or not, and waits for funds for as long as the pause.
    #[public]
    #[overlapping]
    async fn await_funds(ctx: Context<Self>, (order, how): (Order, String)) -> Result<()> {
        let escrow = ctx.escrow().until(ctx.now_ms() + u64::from(order.pause_ms));
        match &*how {
            "hold" => escrow.hold(order.changes).await?.commit().await,
            _ => escrow.apply(order.changes).await?,
        }
        Ok(())
    }

    /// Takes cash from a shop.
    #[public]
    #[overlapping]
    async fn grab(ctx: Context<Self>, from: String) -> Result<()> {
        Ok(ctx.transfer([Leg::new::<Self>(&from, &ctx.id(), "cash", 1)]).await?)
    }

    /// Makes the changes after the pause, from a timer.
    #[public]
    fn later(ctx: Context<Self>, order: Order) {
        ctx.after(Duration::from_millis(order.pause_ms.into()), |me| me.change(order));
    }

    /// The same, but it also pauses before it sets the timer.
    #[public]
    #[overlapping]
    async fn much_later(ctx: Context<Self>, order: Order) {
        ctx.sleep(Duration::from_millis(order.pause_ms.into())).await;
        Self::later(ctx, order);
    }

    /// Makes the changes here and their opposites at the other shop, or neither.
    #[public]
    #[overlapping]
    async fn trade(ctx: Context<Self>, mut order: Order) -> Result<Answer<()>> {
        let hold = ctx.escrow().hold(order.changes.clone()).await?;
        order.changes.iter_mut().for_each(|(_, change)| *change = -*change);
        let other = order.other.clone();
        let change = ctx.nearest::<Self>(&other).change(order);
        match change.await {
            Ok(()) => hold.commit().await,
            Err(error) if error.left_no_effect() => {
                hold.release().await;
                return Ok(Answer::Undone(error));
            }
            Err(error) => return Err(error),
        }
        Ok(Answer::Value(()))
    }

    /// Takes some steps with the changes, and then fails.
    #[public]
    #[overlapping]
    async fn regret(ctx: Context<Self>, (order, steps): (Order, Vec<String>)) -> Result<()> {
        for step in steps {
            let changes = order.changes.clone();
            match &*step {
                "apply" => ctx.escrow().apply(changes).await?,
                "hold" => _ = ctx.escrow().hold(changes).await?,
                "ask" => {
                    let mut hold = pin!(ctx.escrow().hold(changes));
                    poll_fn(|waker| Poll::Ready(_ = hold.as_mut().poll(waker))).await;
                }
                "end" => return Ok(()),
                "one" => ctx.escrow().apply([("stock", -1)]).await?,
                "apply_undoable" => ctx.escrow().apply_undoable(changes).await?,
                "one_undoable" => ctx.escrow().apply_undoable([("stock", -1)]).await?,
                "commit_undoable" => {
                    ctx.escrow().hold([("stock", -1)]).await?.commit_undoable().await
                }
                "try" => _ = ctx.escrow().apply(changes).await,
                "release" => ctx.escrow().hold([("stock", -1)]).await?.release().await,
                "commit" => ctx.escrow().hold([("stock", -1)]).await?.commit().await,
                "release_later" => {
                    let hold = ctx.escrow().hold([("stock", -1)]).await?;
                    ctx.yield_now().await;
                    hold.release().await;
                }
                "read" => _ = ctx.actor::<Till>("mirror").caller().await?,
                "join" => {
                    let beside = ctx.yield_now();
                    crankworks::join(beside, ctx.escrow().apply_undoable(changes)).await.1?
                }
                "send" => ctx.actor::<Till>("mirror").locate(ctx.id()).send(),
                "send_kept" => {
                    ctx.keep_on_failure(|| ctx.actor::<Till>("mirror").locate(ctx.id()).send())
                }
                "visit" => ctx.with(|shop| shop.visits += 1)?,
                "visit_undoable" => ctx.with(|shop| {
                    shop.visits += 1;
                    ctx.undo_by(ctx.me().leave());
                })?,
                "pause" => ctx.sleep(Duration::from_millis(order.pause_ms.into())).await,
                "exists" => crankworks::ensure!(ctx.exists(), "there is no such shop"),
                "overflow" => _ = ctx.escrow().deposit([("spare", 1), ("stock", u64::MAX / 2)]),
                _ => ctx.yield_now().await,
            }
        }
        crankworks::bail!("no, after all")
    }

    #[public]
    fn visit(&mut self) {
        self.visits += 1;
    }

    #[public]
    fn leave(&mut self) {
        self.visits -= 1;
    }

    /// Its own id, and the id that a till sees when it calls.
    #[public]
    #[overlapping]
    async fn names(ctx: Context<Self>) -> Result<(String, String, bool)> {
        Ok((ctx.id(), ctx.actor::<Till>("mirror").caller().await?, ctx.exists()))
    }

    #[public]
    fn split(&self, ctx: Context<Self>) -> Result<()> {
        ctx.escrow().split()
    }

    #[public]
    #[overlapping]
    async fn merge(ctx: Context<Self>) -> Result<()> {
        ctx.escrow().merge().await
    }

    #[public]
    fn close(&mut self, ctx: Context<Self>) {
        ctx.destroy();
    }

    #[public]
    #[overlapping]
    async fn merge_and_close(ctx: Context<Self>) -> Result<()> {
        ctx.escrow().merge().await?;
        ctx.destroy();
        Ok(())
    }

    #[view]
    fn stock(&self, ctx: Context<Self>) -> Stock {
        let totals = ctx.escrow().totals();
        Stock { amounts: totals.amounts, holds: totals.holds, is_split: ctx.escrow().is_split() }
    }

    /// How many different assets it owns.
    #[view]
    fn kinds(&self, ctx: Context<Self>) -> u32 {
        ctx.escrow().totals().amounts.len() as u32
    }

    #[view]
    fn total(&self, ctx: Context<Self>, asset: String) -> u64 {
        ctx.escrow().total(&asset)
    }
}

/// Passes each order to the nearest part of its shop.
#[crankworks::state]
#[derive(Default)]
pub struct Till {}

#[crankworks::actor(vats = 64, beside = Shop)]
impl Till {
    /// Answers with the refusal, if there is one, unless it is `then` to fail.
    #[public]
    #[overlapping]
    async fn transfer(
        ctx: Context<Self>,
        (legs, wait_ms, then): (Legs, Option<u32>, String),
    ) -> Result<Option<String>> {
        let mut transfer =
            ctx.transfer(legs.into_iter().map(|it| Leg::new::<Shop>(&it.0, &it.1, &it.2, it.3)));
        if let Some(wait_ms) = wait_ms {
            transfer = transfer.until(ctx.now_ms() + u64::from(wait_ms));
        }
        let mut transfer = transfer.into_future();
        match &*then {
            "answer" => return Ok(transfer.await.err().map(|refusal| refusal.to_string())),
            "leave" => poll_fn(|waker| Poll::Ready(_ = transfer.as_mut().poll(waker))).await,
            _ => transfer.await?,
        }
        if then != "fail" {
            ctx.sleep(Duration::from_millis(500)).await;
        }
        crankworks::bail!("no, after all")
    }

    #[public]
    fn await_funds(ctx: Context<Self>, plan: (Order, String)) -> Answer<()> {
        Answer::Forward(ctx.nearest::<Shop>(&plan.0.shop.clone()).await_funds(plan))
    }

    #[public]
    fn change(ctx: Context<Self>, order: Order) -> Answer<()> {
        Answer::Forward(ctx.nearest::<Shop>(&order.shop.clone()).change(order))
    }

    #[public]
    fn reserve(ctx: Context<Self>, order: Order) -> Answer<()> {
        Answer::Forward(ctx.nearest::<Shop>(&order.shop.clone()).reserve(order))
    }

    #[public]
    fn later(ctx: Context<Self>, order: Order) -> Answer<()> {
        Answer::Forward(ctx.nearest::<Shop>(&order.shop.clone()).later(order))
    }

    #[public]
    fn much_later(ctx: Context<Self>, order: Order) -> Answer<()> {
        Answer::Forward(ctx.nearest::<Shop>(&order.shop.clone()).much_later(order))
    }

    #[public]
    fn trade(ctx: Context<Self>, order: Order) -> Answer<()> {
        Answer::Forward(ctx.nearest::<Shop>(&order.shop.clone()).trade(order))
    }

    #[public]
    fn regret(ctx: Context<Self>, plan: (Order, Vec<String>)) -> Answer<()> {
        Answer::Forward(ctx.nearest::<Shop>(&plan.0.shop.clone()).regret(plan))
    }

    #[public]
    fn visit(ctx: Context<Self>, shop: String) -> Answer<()> {
        Answer::Forward(ctx.nearest::<Shop>(&shop).visit())
    }

    #[public]
    fn names(ctx: Context<Self>, shop: String) -> Answer<(String, String, bool)> {
        Answer::Forward(ctx.nearest::<Shop>(&shop).names())
    }

    #[public]
    fn visit_home(ctx: Context<Self>, shop: String) -> Answer<()> {
        Answer::Forward(ctx.actor::<Shop>(&shop).visit())
    }

    #[public]
    fn locate(ctx: Context<Self>, shop: String) -> String {
        match ctx.nearest::<Shop>(&shop).location {
            Location::Branch(_) => "branch".into(),
            other => format!("{other:?}").to_lowercase(),
        }
    }

    #[public]
    fn caller(ctx: Context<Self>) -> String {
        if let Caller::Actor { id, .. } = ctx.caller() { id } else { String::new() }
    }
}

crankworks::app!("shops": Shop, Till);
