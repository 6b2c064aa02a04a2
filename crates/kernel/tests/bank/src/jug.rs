//! Isolated methods whose arms add side by side.

use std::time::Duration;

use crankworks::{Context, Map, Result, join_all};

/// Coins in a field and in rows.
#[crankworks::state]
#[derive(Default)]
pub struct Jug {
    coins: i64,
    busy: i64,
    halves: (i64, i64),
    slots: [i64; 2],
    drops: Vec<i64>,
    is_used: bool,
    rows: Map<u8, i64>,
}

/// `#[actor]` does not see this closure.
fn pour(ctx: Context<Jug>) -> Result<()> {
    ctx.with(|jug| jug.coins += 100)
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

    /// Each of two arms reads every field, waits, and adds 100 in its own way.
    #[public]
    #[isolated]
    async fn add_by(ctx: Context<Self>, ways: [String; 2]) -> Result<()> {
        let arms = ways.iter().enumerate().map(|(nth, way)| Self::add_once(ctx, nth, way));
        join_all(arms).await.into_iter().collect()
    }

    async fn add_once(ctx: Context<Self>, nth: usize, way: &str) -> Result<()> {
        let (coins, halves, slots, drops, _) =
            ctx.read(|jug| (jug.coins, jug.halves, jug.slots, jug.drops.clone(), jug.is_used))?;
        ctx.sleep(Duration::from_millis(1 + 1000 * nth as u64)).await;
        match way {
            "left" => ctx.with(|jug| jug.halves.0 = halves.0 + 100),
            "right" => ctx.with(|jug| jug.halves.1 = halves.1 + 100),
            "both halves" => ctx.with(|jug| jug.halves = (halves.0, halves.1 + 100)),
            "own slot" => ctx.with(|jug| jug.slots[nth] = slots[nth] + 100),
            "first slot" => ctx.with(|jug| jug.slots[0] = slots[0] + 100),
            "push" => ctx.with(|jug| jug.drops.push(100)),
            "new list" => ctx.with(|jug| jug.drops = [drops, vec![100]].concat()),
            "flag" => ctx.with(|jug| jug.is_used = true).and(pour(ctx)),
            "branch" => ctx.with(|jug| {
                if nth == 0 {
                    jug.coins = coins + 100;
                } else {
                    jug.halves.0 = halves.0 + 100;
                }
            }),
            "look at the left" => ctx.with(|jug| jug.coins += 100 + jug.halves.0),
            "read anew" => {
                let coins = ctx.read(|jug| jug.coins)?;
                ctx.yield_now().await;
                ctx.with(|jug| jug.coins = coins + 100)
            }
            "read by a method" => {
                let coins = ctx.read(Self::total)?;
                ctx.with(|jug| jug.coins = coins + 100)
            }
            _ => pour(ctx),
        }
    }

    #[view]
    fn total(&self) -> i64 {
        let listed: i64 = self.slots.iter().chain(&self.drops).sum();
        self.coins + self.halves.0 + self.halves.1 + listed
    }
}
