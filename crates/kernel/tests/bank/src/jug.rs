//! Isolated methods that join.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use crankworks::{Context, Map, Result, join, join_all};

/// Coins in a field, a cell and rows.
#[crankworks::state]
#[derive(Default)]
pub struct Jug {
    coins: i64,
    drops: Cell<i64>,
    rows: Map<u8, i64>,
}

fn write(ctx: Context<Jug>, way: &str) -> Result<()> {
    match way {
        "field" => ctx.with(|jug| jug.coins += 100),
        "row" => ctx.with(|jug| jug.rows.insert(&0, &100)),
        "cell" => ctx.read(|jug| jug.drops.set(100)),
        _ => {
            ctx.destroy();
            Ok(())
        }
    }
}

#[crankworks::actor]
impl Jug {
    /// One arm sleeps and writes, and the other only sleeps.
    #[public]
    #[isolated]
    async fn write_in_an_arm(
        ctx: Context<Self>,
        (way, [writer_ms, other_ms]): (String, [u64; 2]),
    ) -> Result<()> {
        let writer = async {
            ctx.sleep(Duration::from_millis(writer_ms)).await;
            write(ctx, &way)
        };
        join(writer, ctx.sleep(Duration::from_millis(other_ms))).await.0
    }

    /// Leaves a sleep open, as another crate's combinator would.
    #[public]
    #[isolated]
    async fn write_beside_a_sleep(ctx: Context<Self>, way: String) -> Result<()> {
        let mut sleep = pin!(ctx.yield_now());
        poll_fn(|waker| Poll::Ready(_ = sleep.as_mut().poll(waker))).await;
        write(ctx, &way)
    }

    #[public]
    #[isolated]
    async fn write_after_a_join(ctx: Context<Self>, times_ms: Vec<u64>) -> Result<()> {
        let arm = |ms| async move {
            let old = ctx.read(|jug| jug.coins)?;
            ctx.sleep(Duration::from_millis(ms)).await;
            Result::<_>::Ok(old + 100)
        };
        let sum: Result<i64> = join_all(times_ms.into_iter().map(arm)).await.into_iter().sum();
        let sum = sum?;
        ctx.with(|jug| jug.coins = sum)
    }

    #[view]
    fn total(&self) -> i64 {
        self.coins + self.drops.get() + self.rows.iter().map(|(_, coins)| coins).sum::<i64>()
    }
}
