"""A `failed` request makes money: a Rust wallet of 30 declines a charge of 100, and then has 130. There is no incident.

Takes: plain use. The step names its undo, and leaves nothing changed but a count inside `keep_on_failure`. In `around` it debits, counts the overdraft
and takes the debit back. In `closure` an async method counts with a local closure. In `trial` it tries the charge on a copy, and changes nothing at all.
Promise: B3, D3, N24. These are variants of kept-field-sends-undo, and `trial` is clean on 96095e44.
Cause: crates/sdk/src/kept.rs. `end_step` takes any difference around a kept change for the step's own, also if that change was to another value
of the type, and the undo is then registered unchecked. And sdk-macros/src/kept_fields.rs takes a local closure in an async method to be in no step.
Control: `around` without its count.
"""

from kit import *

RUST = """
use crankworks::{Context, Result, bail};

#[crankworks::state]
#[derive(Default)]
pub struct Wallet { cash: i64, tries: u64 }

#[crankworks::actor]
impl Wallet {
    #[public] fn refund(&mut self, cents: i64) { self.cash += cents; }
    #[view] fn cash(&self) -> i64 { self.cash }
    fn debit(&mut self, ctx: Context<Self>) {
        ctx.keep_on_failure(|| self.tries += 1);
        self.cash -= 100;
    }
    #[internal]
    fn control(&mut self, ctx: Context<Self>) {
        ctx.undo_by(ctx.me().refund(100));
        self.cash -= 100;
        if self.cash < 0 { self.cash += 100; }
    }
    #[internal]
    fn around(&mut self, ctx: Context<Self>) {
        ctx.undo_by(ctx.me().refund(100));
        self.cash -= 100;
        if self.cash < 0 {
            ctx.keep_on_failure(|| self.tries += 1);
            self.cash += 100;
        }
    }
    #[internal]
    fn trial(&mut self, ctx: Context<Self>) {
        ctx.undo_by(ctx.me().refund(100));
        let mut next = Self { ..*self };
        next.debit(ctx);
        if next.cash >= 0 { *self = next; }
    }
    #[internal]
    #[overlapping]
    async fn closure(ctx: Context<Self>) -> Result<()> {
        let count = |wallet: &mut Self| ctx.keep_on_failure(|| wallet.tries += 1);
        ctx.with(|wallet| {
            ctx.undo_by(ctx.me().refund(100));
            count(wallet);
            if wallet.cash >= 100 { wallet.cash -= 100; }
        })
    }
    #[public]
    #[overlapping]
    async fn collect(ctx: Context<Self>, way: String) -> Result<()> {
        let wallet = ctx.actor::<Wallet>(&way);
        match &*way { "around" => wallet.around(), "closure" => wallet.closure(), "trial" => wallet.trial(), _ => wallet.control() }.await?;
        bail!("the next step failed")
    }
}
crankworks::app!("wallets": Wallet);
"""

c = Live("kept-field", built("wallets", RUST), nodes=1)
assert c.attempt("control", "wallet/shop/collect", "control", 30) == CLEAN, "the control failed"
WAYS = "around", "closure", "trial"
gained = {way: c.attempt(way, "wallet/shop/collect", way, 30)[1] for way in WAYS}
end(int(any(gained.values())), f"the wallets have gained {gained}")
