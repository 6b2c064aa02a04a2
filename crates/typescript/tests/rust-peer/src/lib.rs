//! The Rust half of a rally with `probe/src/rally.ts`.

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

crankworks::app!("rust-peer": Bat);
