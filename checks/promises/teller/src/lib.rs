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

#[crankworks::data]
struct Later {
    sleep_ms: u64,
    plan: Plan,
}

#[crankworks::data]
struct Pour {
    tag: String,
    to: String,
    parcels: u32,
    bytes: usize,
}

#[crankworks::data]
struct Parcel {
    tag: String,
    number: u32,
    filling: String,
}

#[crankworks::actor]
impl Teller {
    /// Counts the tag, has other tellers run the parts side by side, and sleeps.
    #[public]
    #[overlapping]
    async fn run(ctx: Context<Self>, plan: Plan) -> Result<()> {
        ctx.with(|teller| {
            teller.count(&plan.tag, 1, 0);
            ctx.undo_by(ctx.me().revert(plan.tag));
        })?;
        let calls = plan.parts.into_iter().map(|Part { to, timeout_ms, plan }| {
            ctx.actor::<Teller>(&to).run(plan).timeout(Duration::from_millis(timeout_ms))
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

    /// Undoes one step.
    #[internal(Teller)]
    fn revert(&mut self, tag: String) {
        self.count(&tag, 0, 1);
    }

    /// Sleeps, and then runs a plan.
    #[public]
    #[overlapping]
    async fn later(ctx: Context<Self>, later: Later) -> Result<()> {
        ctx.sleep(Duration::from_millis(later.sleep_ms)).await;
        ctx.me().run(later.plan).await
    }

    /// Sends another teller large one-way messages, each in a crank of its own.
    #[public]
    #[overlapping]
    async fn pour(ctx: Context<Self>, pour: Pour) {
        for number in 0..pour.parcels {
            let parcel = Parcel { tag: pour.tag.clone(), number, filling: "x".repeat(pour.bytes) };
            ctx.actor::<Teller>(&pour.to).receive(parcel).send();
            ctx.yield_now().await;
        }
    }

    /// Counts a parcel as done, and also as undone if it is out of order.
    #[internal(Teller)]
    fn receive(&mut self, parcel: Parcel) {
        let is_next = self.tally(parcel.tag.clone()).0 == parcel.number;
        self.count(&parcel.tag, 1, u32::from(!is_next));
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
