//! An actor whose handlers wait for each other. `crates/typescript/tests/gates/src/gate.ts` is the same in TypeScript.

use std::time::Duration;

use crankworks::{Answer, Context, Map, Result, join, join_all};

#[crankworks::state]
#[derive(Default)]
pub struct Gate {
    level: u32,
    marks: Map<String, u32>,
}

/// Wait until `level`, `rows` for their number, or the row of that name is at least so much, for so many milliseconds.
type Wait = (String, u32, i32);

#[crankworks::actor]
impl Gate {
    /// Gives what it has found, unless it has timed out.
    #[public]
    #[overlapping]
    async fn pass(ctx: Context<Self>, (what, least, timeout_ms): Wait) -> Result<Option<u32>> {
        let timeout = Duration::from_millis(timeout_ms.try_into().unwrap_or(0));
        let holds = ctx.wait_until(timeout, |gate| gate.measure(&what) >= least).await?;
        ctx.read(|gate| holds.then(|| gate.measure(&what)))
    }

    /// Lowers the level once it is above zero.
    #[public]
    #[isolated]
    async fn take(ctx: Context<Self>, reads_first: bool) -> Result<u32> {
        if reads_first {
            ctx.read(|_| ())?;
        }
        ctx.wait_until(Duration::MAX, |gate| gate.level > 0).await?;
        ctx.with(|gate| {
            gate.level -= 1;
            gate.level
        })
    }

    /// The same, but sleeps between the look and the write.
    #[public]
    #[isolated]
    async fn dawdle(ctx: Context<Self>) -> Result<()> {
        ctx.wait_until(Duration::MAX, |gate| gate.level > 0).await?;
        ctx.sleep(Duration::from_secs(60)).await;
        ctx.with(|gate| gate.level -= 1)
    }

    /// Makes its own condition true, in the crank that has found it false.
    #[public]
    #[overlapping]
    async fn oblige(ctx: Context<Self>) -> Result<bool> {
        let wait = ctx.wait_until(Duration::MAX, |gate| gate.level > 0);
        join(wait, async { ctx.with(Self::raise) }).await.0
    }

    #[public]
    #[overlapping]
    async fn meddle(ctx: Context<Self>) -> Result<bool> {
        let emits = |_: &Self| {
            ctx.emit("looked", &());
            true
        };
        ctx.wait_until(Duration::MAX, emits).await
    }

    /// Has each pair of gates poll the last one, side by side.
    #[public]
    #[overlapping]
    async fn poll_all(
        ctx: Context<Self>,
        (pairs, polled): (Vec<[String; 2]>, String),
    ) -> Result<()> {
        let poll =
            |[first, next]: [String; 2]| ctx.actor::<Gate>(&first).poll((next, polled.clone()));
        join_all(pairs.into_iter().map(poll)).await.into_iter().collect()
    }

    /// Asks a gate once, and leaves the next round to another, which does the same.
    #[internal]
    #[overlapping]
    async fn poll(ctx: Context<Self>, (next, polled): (String, String)) -> Result<Answer<()>> {
        Ok(match ctx.actor::<Gate>(&polled).is_raised().await? {
            true => Answer::Value(()),
            false => ctx.actor::<Gate>(&next).poll((ctx.id(), polled)).forward(),
        })
    }

    #[view]
    fn is_raised(&self) -> bool {
        self.level > 0
    }

    #[public]
    fn raise(&mut self) {
        self.level += 1;
    }

    #[public]
    fn mark(&mut self, name: String) {
        self.marks.insert(&name, &(self.measure(&name) + 1));
    }

    fn measure(&self, what: &str) -> u32 {
        match what {
            "level" => self.level,
            "rows" => self.marks.iter().count() as u32,
            _ => what.split('+').map(|name| self.marks.get(name).unwrap_or(0)).sum(),
        }
    }
}
