//! Fibonacci: each actor asks two new ones for the two numbers before its own.
//!
//! ```text
//! curl -d 25 localhost:7401/v1/actors/fibonacci/f/of
//! ```
//!
//! That takes 150,049 actors. None has to be made or cleared away, since an actor with no state is only a name.

use crankworks::{Context, Result, join};

#[crankworks::state]
#[derive(Default)]
pub struct Fibonacci {}

#[crankworks::actor(vats = 64)]
impl Fibonacci {
    /// The `n`th number of 1, 1, 2, 3, 5 and so on.
    #[public]
    #[overlapping]
    async fn of(ctx: Context<Self>, n: u8) -> Result<u64> {
        if n <= 2 {
            return Ok(n.min(1).into());
        }
        let ask = |back| ctx.actor::<Fibonacci>(&format!("{}{back}", ctx.id())).of(n - back);
        let (last, before_last) = join(ask(1), ask(2)).await;
        Ok(last? + before_last?)
    }
}
