//! Isolated methods whose arms add side by side.

use std::time::Duration;

use crankworks::{Context, Map, Result, join_all};

/// Coins in a field and in rows.
#[crankworks::state]
#[derive(Default)]
pub struct Jug {
    coins: i64,
    busy: i64,
    rows: Map<u8, i64>,
}

#[crankworks::actor]
impl Jug {
    /// Each arm reads, and sleeps for each of its times. It then adds 100, to what it has read or in place.
    #[public]
    #[isolated]
    async fn add_after(ctx: Context<Self>, plans: Vec<(bool, Vec<u64>)>) -> Result<()> {
        let add = |(is_in_place, times): (bool, Vec<u64>)| async move {
            let old = ctx.read(|jug| jug.coins)?;
            for ms in times {
                ctx.with(|jug| jug.busy += 1)?;
                ctx.sleep(Duration::from_millis(ms)).await;
            }
            match is_in_place {
                true => ctx.with(|jug| jug.coins += 100),
                false => ctx.with(|jug| jug.coins = old + 100),
            }
        };
        join_all(plans.into_iter().map(add)).await.into_iter().collect()
    }

    #[public]
    #[isolated]
    async fn add_to_rows(ctx: Context<Self>, keys: Vec<u8>) -> Result<()> {
        let add = |key| async move {
            let old = ctx.read(|jug| jug.rows.get(&key).unwrap_or(0))?;
            ctx.yield_now().await;
            ctx.with(|jug| jug.rows.insert(&key, &(old + 100)))
        };
        join_all(keys.into_iter().map(add)).await.into_iter().collect()
    }

    #[public]
    #[isolated]
    async fn add_after_a_second_look(ctx: Context<Self>) -> Result<()> {
        let add = |_| async move {
            let old = ctx.read(|jug| jug.rows.get(&0).unwrap_or(0))?;
            ctx.yield_now().await;
            ctx.read(|jug| jug.rows.get(&0))?;
            ctx.with(|jug| jug.rows.insert(&0, &(old + 100)))
        };
        join_all((0..2).map(add)).await.into_iter().collect()
    }

    #[view]
    fn total(&self) -> i64 {
        self.coins
    }
}
