//! The Rust half of a rally with `probe/src/rally.ts`, and of transactions with `tellers`.

use crankworks::{Context, Result, ensure};

/// What goes back and forth.
#[crankworks::data]
pub struct Ball {
    /// Goes up by one at each stroke.
    count: u64,
    strokes_left: u32,
    path: Vec<Stroke>,
}

/// An enum, as serde writes one.
#[crankworks::data]
pub enum Stroke {
    /// By one of these actors.
    Rust,
    /// By the other side, which notes who had called it.
    Script {
        /// The caller's type.
        from: Option<String>,
    },
}

/// A player.
#[crankworks::state]
#[derive(Default)]
pub struct Bat {}

#[crankworks::actor]
impl Bat {
    #[public]
    #[grant("script-probe")]
    #[overlapping]
    async fn hit(ctx: Context<Self>, mut ball: Ball) -> Result<Ball> {
        ensure!(ball.count < u64::MAX, "the ball is out");
        ball.count += 1;
        ball.path.push(Stroke::Rust);
        let Some(left) = ball.strokes_left.checked_sub(1) else { return Ok(ball) };
        ctx.call("racket", &ctx.id(), "hit", &Ball { strokes_left: left, ..ball }).await
    }
}

/// How much a teller takes.
#[crankworks::data]
pub struct Order {
    amount: i64,
    teller: String,
}

/// It begins with 100.
#[crankworks::state]
#[derive(Default)]
pub struct Purse {
    spent: i64,
}

#[crankworks::actor]
impl Purse {
    /// Pays a teller, and only then finds out whether it can. Answers what is left.
    #[public]
    #[grant("tellers")]
    async fn spend(ctx: Context<Self>, Order { amount, teller }: Order) -> Result<i64> {
        ctx.call::<i64>("teller", &teller, "add", &amount).await?;
        ctx.with(|purse| purse.spent += amount)?;
        let left = ctx.read(|purse| 100 - purse.spent)?;
        ensure!(left >= 0, "the purse is empty");
        Ok(left)
    }
}

crankworks::app!("rust-peer": Bat, Purse);
