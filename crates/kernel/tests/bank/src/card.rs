//! Steps with several changes, whose undos may leave one.

use crankworks::{Context, Map, Result, bail};

#[crankworks::state]
#[derive(Default)]
pub struct Card {
    cash: i64,
    points: i64,
    revoked: i64,
    refunds: i64,
    is_held: bool,
    holds: Map<u8, ()>,
    accounts: Map<u8, Account>,
}

#[crankworks::data]
#[derive(Default)]
pub struct Account {
    cash: i64,
    points: i64,
}

#[crankworks::actor]
impl Card {
    /// Takes one step, and then fails.
    #[public]
    #[overlapping]
    async fn regret(ctx: Context<Self>, case: String) -> Result<()> {
        ctx.with(|card| {
            ctx.undo_by(ctx.me().refund(case.clone()));
            card.cash -= 100;
            match &*case {
                "row" => card.holds.insert(&0, &()),
                "kept_row" => ctx.keep_on_failure(|| card.holds.insert(&0, &())),
                "member" => card.book(-100, 5),
                "shared" => card.hold(0),
                _ => card.points += 5,
            }
        })?;
        match &*case {
            "shared" => ctx.keep_on_failure(|| ctx.me().hold(1).send()),
            "reset" => ctx.with(|card| {
                ctx.undo_by(ctx.me().refund(String::new()));
                card.cash -= 100;
                card.points += 1;
            })?,
            "second_step" => ctx.with(|card| {
                ctx.undo_by(ctx.me().refund(String::new()));
                card.cash -= 100;
            })?,
            _ => {}
        }
        ctx.me().cash().await?;
        bail!("no, after all")
    }

    #[internal]
    fn refund(&mut self, case: String) {
        self.cash += 100;
        match &*case {
            "whole" => self.points -= 5,
            "reset" => self.points = 0,
            "revoked" => self.revoked += 5,
            "counted" => self.refunds += 1,
            "member" => self.book(100, 0),
            "shared" => {
                self.holds.remove(&0);
                self.is_held = self.holds.get(&1).is_some();
            }
            _ => {}
        }
    }

    #[public]
    fn enrol(&mut self) {
        self.book(0, 0);
    }

    #[internal]
    fn hold(&mut self, holder: u8) {
        self.holds.insert(&holder, &());
        self.is_held = true;
    }

    #[view]
    fn cash(&self) -> i64 {
        self.cash
    }
}

impl Card {
    fn book(&mut self, cash: i64, points: i64) {
        let old = self.accounts.get(&0).unwrap_or_default();
        self.accounts.insert(&0, &Account { cash: old.cash + cash, points: old.points + points });
    }
}
