//! Money in a field. Each method that takes some registers the refund.

#![allow(clippy::disallowed_types, reason = "one case is about the order of a hash map")]

use std::collections::HashMap;
use std::time::Duration;

use crankworks::{Answer, Context, Map, Result, Timer, ensure};

use crate::Shop;

const INVOICE: i64 = 100;

#[crankworks::state]
#[derive(Default)]
pub struct Wallet {
    cash: i64,
    points: i64,
    paid: Map<u8, ()>,
    tagged: Map<u8, Tagged>,
}

/// Its bytes depend on the order of a hash map.
#[crankworks::data]
pub struct Tagged {
    is_paid: bool,
    #[serde(flatten)]
    tags: HashMap<String, u64>,
}

#[crankworks::actor]
impl Wallet {
    #[public]
    fn deposit(&mut self, amount: i64) {
        self.cash += amount;
    }

    #[public]
    fn withdraw(&mut self, ctx: Context<Self>, amount: i64) {
        self.cash -= amount;
        ctx.undo_by(ctx.me().deposit(amount));
    }

    /// Withdraws 100, and pays that back after so long.
    #[internal(Shop)]
    fn reserve(&mut self, ctx: Context<Self>, duration_ms: u64) -> Timer {
        self.withdraw(ctx, 100);
        ctx.after(Duration::from_millis(duration_ms), |me| me.deposit(100))
    }

    #[internal(Shop)]
    fn confirm(&self, ctx: Context<Self>, expiry: Timer) {
        ctx.cancel(expiry);
    }

    #[internal(Shop)]
    #[overlapping]
    async fn withdraw_slowly(ctx: Context<Self>) -> Result<()> {
        ctx.with(|wallet| wallet.withdraw(ctx, 100))?;
        ctx.sleep(Duration::from_millis(500)).await;
        Ok(())
    }

    #[internal(Shop)]
    fn lend(&mut self, ctx: Context<Self>) {
        self.cash -= 100;
        ctx.undo_by(ctx.me().take_back());
    }

    /// It leaves its change to a method that has an undo.
    #[internal]
    fn take_back(ctx: Context<Self>) -> Answer<()> {
        ctx.emit("returned", &());
        ctx.me().withdraw(-100).forward()
    }

    #[public]
    fn charge(&mut self, ctx: Context<Self>, amount: i64) -> Result<()> {
        ctx.undo_by(ctx.me().refund(amount));
        self.charge_for_good(amount)
    }

    /// Succeeds even if the charge is declined, which by then has named its undo.
    #[internal(Shop)]
    fn try_charge(&mut self, ctx: Context<Self>, amount: i64) -> bool {
        self.charge(ctx, amount).is_ok()
    }

    #[public]
    fn charge_for_good(&mut self, amount: i64) -> Result<()> {
        ensure!(self.cash >= amount, "declined");
        self.cash -= amount;
        Ok(())
    }

    /// No shop may call this, though a shop's failure has it called.
    #[internal(Wallet)]
    fn refund(&mut self, amount: i64) {
        self.cash += amount;
    }

    #[internal(Shop)]
    fn award(&mut self) {
        self.points += 1;
    }

    /// The methods `pay_..` each pay the one invoice, unless it is paid already.
    #[public]
    fn pay_by_get(&mut self, ctx: Context<Self>) -> Result<()> {
        let was_paid = self.paid.get(&0).is_some();
        self.paid.insert(&0, &());
        if was_paid { Ok(()) } else { self.charge(ctx, INVOICE) }
    }

    #[public]
    fn pay_by_take(&mut self, ctx: Context<Self>) -> Result<()> {
        let was_paid = self.paid.take(&0).is_some();
        self.paid.insert(&0, &());
        if was_paid { Ok(()) } else { self.charge(ctx, INVOICE) }
    }

    #[public]
    fn pay_tagged(&mut self, ctx: Context<Self>) -> Result<()> {
        let new_tags = || (0..40).map(|it| (format!("tag{it}"), it)).collect();
        let before = self.tagged.get(&0);
        let was_paid = before.is_some();
        let tags = before.map_or_else(new_tags, |it| it.tags);
        self.tagged.insert(&0, &Tagged { is_paid: true, tags });
        if was_paid { Ok(()) } else { self.charge(ctx, INVOICE) }
    }

    /// First asks for advice, which changes nothing and takes a second, and waits so long for it.
    #[public]
    #[overlapping]
    async fn pay_advised(ctx: Context<Self>, patience_ms: u64) -> Result<()> {
        let advice = ctx.actor::<Wallet>("adviser").advise();
        _ = advice.timeout(Duration::from_millis(patience_ms)).await;
        ctx.with(|wallet| wallet.pay_by_get(ctx))?
    }

    #[internal]
    #[overlapping]
    async fn advise(ctx: Context<Self>) {
        ctx.sleep(Duration::from_secs(1)).await;
    }

    #[public]
    fn undo_outside_a_step(ctx: Context<Self>) {
        ctx.undo_by(ctx.me().refund(1));
    }

    #[public]
    fn undo_at_another(&mut self, ctx: Context<Self>) {
        self.cash -= 1;
        ctx.undo_by(ctx.actor::<Wallet>("other").refund(1));
    }

    #[public]
    fn undo_by_a_forbidden_method(&mut self, ctx: Context<Self>) {
        self.points -= 1;
        ctx.undo_by(ctx.me().award());
    }

    #[view]
    fn cash(&self) -> i64 {
        self.cash
    }
}
