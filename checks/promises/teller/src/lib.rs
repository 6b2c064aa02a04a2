//! Tidewater never fails after an effect, so the check brings an actor that does.
//!
//! A teller follows a plan, which is a tree of calls. Each step counts its tag as done, and its undo counts
//! that tag as undone. So the final tallies say which effects happened, and how often.

use std::time::Duration;

use crankworks::{Context, Map, Result, ensure, join_all};

const TALLIES_PER_PAGE: usize = 200;

#[crankworks::state]
#[derive(Default)]
struct Teller {
    /// How often each tag was done, and undone.
    tallies: Map<String, (u32, u32)>,
}

#[crankworks::data]
#[derive(Clone)]
struct Plan {
    tag: String,
    parts: Vec<Part>,
    sleep_ms: u64,
    /// Fail at the end, which must undo the whole tree.
    fails: bool,
}

#[crankworks::data]
#[derive(Clone)]
struct Part {
    to: String,
    timeout_ms: u64,
    plan: Plan,
}

#[crankworks::actor]
impl Teller {
    /// Counts the tag, has other tellers run the parts side by side, and sleeps.
    #[public]
    async fn run(ctx: Context<Self>, plan: Plan) -> Result<()> {
        ctx.with(|teller| teller.count(&plan.tag, 1, 0))?;
        ctx.undo(ctx.me().revert(Plan { parts: Vec::new(), ..plan.clone() }));
        let calls = plan.parts.into_iter().map(|Part { to, timeout_ms, plan }| {
            let other = ctx.actor::<Teller>(&to);
            let call = other.run(plan.clone()).timeout(Duration::from_millis(timeout_ms));
            call.undo_with(other.revert(plan))
        });
        for reply in join_all(calls).await {
            reply?;
        }
        if plan.sleep_ms > 0 {
            ctx.sleep(Duration::from_millis(plan.sleep_ms)).await;
        }
        ensure!(!plan.fails, "it failed, as it was asked to");
        Ok(())
    }

    /// Undoes a plan that has succeeded.
    #[internal(Teller)]
    async fn revert(ctx: Context<Self>, plan: Plan) -> Result<()> {
        ctx.with(|teller| teller.count(&plan.tag, 0, 1))?;
        for part in plan.parts {
            ctx.actor::<Teller>(&part.to).revert(part.plan).await?;
        }
        Ok(())
    }

    /// How often a tag was done, and undone.
    #[view]
    fn tally(&self, tag: String) -> (u32, u32) {
        self.tallies.get(&tag).unwrap_or_default()
    }

    /// A page of tallies, from this tag on.
    #[view]
    fn tallies(&self, from: String) -> Vec<(String, (u32, u32))> {
        self.tallies.range(from..).take(TALLIES_PER_PAGE).collect()
    }

    fn count(&mut self, tag: &String, done: u32, undone: u32) {
        let before = self.tallies.get(tag).unwrap_or_default();
        self.tallies.insert(tag, &(before.0 + done, before.1 + undone));
    }
}

crankworks::app!("teller": Teller);
