//! Handlers that fail after steps which a kernel could mistake for each other.

use std::time::Duration;

use crankworks::{Answer, Context, Result, bail, join};

use crate::Wallet;

#[crankworks::state]
#[derive(Default)]
pub struct Shop {
    is_open: bool,
    orders: i64,
}

#[crankworks::actor(split)]
impl Shop {
    #[public]
    fn stock(&mut self, ctx: Context<Self>, seats: u64) -> Result<()> {
        ctx.escrow().deposit([("seats", seats)])
    }

    #[public]
    fn split(&self, ctx: Context<Self>) -> Result<()> {
        ctx.escrow().split()
    }

    #[public]
    fn set_open(&mut self, is_open: bool) {
        self.is_open = is_open;
    }

    #[internal]
    fn count(&mut self, ctx: Context<Self>, orders: i64) {
        self.orders += orders;
        ctx.undo_by(ctx.me().count(-orders));
    }

    #[internal]
    fn take_order(&mut self, ctx: Context<Self>) {
        self.orders -= 1;
        ctx.undo_by(ctx.me().return_order());
    }

    /// Only its call to the tally has an undo.
    #[internal]
    #[overlapping]
    async fn return_order(ctx: Context<Self>) -> Result<()> {
        ctx.with(|shop| shop.orders += 1)?;
        ctx.actor::<Shop>("tally").count(1).await
    }

    /// Refunds for a caller that holds the undo.
    #[internal]
    #[overlapping]
    async fn pay_back(ctx: Context<Self>, case: String) -> Result<Answer<()>> {
        let refund = ctx.actor::<Wallet>("w").deposit(100);
        match &*case {
            "refund_by_forward" => return Ok(refund.forward()),
            "refund_by_callees_message" => refund.send(),
            _ => refund.await?,
        }
        if case == "refund_by_stalled_callee" {
            bail!("the desk has closed");
        }
        Ok(Answer::Value(()))
    }

    /// The seats and the orders.
    #[view]
    fn books(&self, ctx: Context<Self>) -> (u64, i64) {
        (ctx.escrow().total("seats"), self.orders)
    }

    /// Runs one case against `wallet/w`, and then fails.
    #[public]
    #[overlapping]
    async fn attempt(ctx: Context<Self>, case: String) -> Result<()> {
        let (wallet, escrow) = (ctx.actor::<Wallet>("w"), ctx.escrow());
        let take_too_many = || escrow.apply_undoable([("seats", -500)]);
        match &*case {
            "pay_by_get" => wallet.pay_by_get().await?,
            "pay_by_take" => wallet.pay_by_take().await?,
            "pay_tagged" => wallet.pay_tagged().await?,
            "pay_hastily" => wallet.pay_advised(100).await?,
            "pay_patiently" => wallet.pay_advised(5000).await?,
            "award_and_charge" => {
                ctx.keep_on_failure(|| wallet.award().send());
                wallet.charge(100).await?;
            }
            "sell" => {
                take_too_many().await?;
                wallet.charge(100).await?;
            }
            "charge_and_open" => {
                wallet.charge_for_good(100).await?;
                ctx.with(|shop| {
                    ctx.undo_by(ctx.me().set_open(shop.is_open));
                    shop.is_open = true;
                })?;
                ctx.yield_now().await;
            }
            "two_charges" => {
                let (small, large) = join(wallet.charge(1), wallet.charge(100)).await;
                small.and(large)?;
            }
            "try_charge" => _ = wallet.try_charge(100).await?,
            "try_charge_of_nobody" => _ = ctx.actor::<Wallet>("new").try_charge(100).await?,
            "no_fee_then_charge" => {
                wallet.charge(0).await?;
                wallet.charge(100).await?;
            }
            "hold_then_refusal" => {
                escrow.hold([("seats", -10)]).await?.commit_undoable().await;
                take_too_many().await?;
            }
            "count_then_refusal" => {
                ctx.with(|shop| shop.count(ctx, 1))?;
                take_too_many().await?;
            }
            "refusal_in_join" => join(wallet.advise(), take_too_many()).await.1?,
            "count_and_deposit" => {
                ctx.with(|shop| {
                    shop.count(ctx, 1);
                    shop.stock(ctx, 1)
                })??;
                ctx.yield_now().await;
            }
            "returned_order" => {
                ctx.actor::<Shop>("desk").take_order().await?;
                ctx.actor::<Shop>("desk").return_order().await?;
            }
            "expired" => _ = wallet.reserve(0).await?,
            "confirmed" => wallet.confirm(wallet.reserve(60_000).await?).await?,
            "taken_back" => {
                wallet.lend().await?;
                wallet.take_back().await?;
            }
            "deposit_after_timeout" => {
                _ = wallet.withdraw_slowly().timeout(Duration::from_millis(100)).await;
                wallet.deposit(100).await?;
            }
            "deposit_in_join" => _ = join(wallet.withdraw(100), wallet.deposit(100)).await,
            "deposit_first" => {
                wallet.withdraw(1).await?;
                wallet.deposit(100).await?;
                wallet.withdraw(100).await?;
            }
            _ if case.starts_with("refund_") => {
                wallet.withdraw(100).await?;
                wallet.withdraw(100).await?;
                match &*case {
                    "refund_by_call" => wallet.deposit(100).await?,
                    "refund_by_message" => wallet.deposit(100).send(),
                    _ => ctx.actor::<Shop>("desk").pay_back(case).await?,
                }
                ctx.yield_now().await;
            }
            "count_and_uncount" => {
                ctx.me().count(1).await?;
                ctx.me().count(-1).await?;
            }
            _ => return Ok(()),
        }
        bail!("the next step failed")
    }
}
