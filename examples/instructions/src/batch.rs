//! Netting: many trades in one transfer, so that each firm needs only the sum of its legs.

use std::time::Duration;

use crankworks::{Context, Map, Result};

use crate::instruction::{Instruction, Status};
use crate::trade::Trade;

const CYCLE: Duration = Duration::from_secs(2);
/// A cycle nets any more in further transfers.
const TRADES_MAX: usize = 500;

/// It runs a cycle every two seconds, for as long as it has entries.
#[crankworks::state]
#[derive(Default)]
pub struct Batch {
    /// By the order in which they came.
    entries: Map<u64, Entry>,
    entered: u64,
    has_timer: bool,
    is_netting: bool,
}

#[crankworks::data]
pub struct Entry {
    pub instruction: String,
    pub trade: Trade,
    /// The first cycle to end after this is its last.
    pub deadline_ms: u64,
}

#[crankworks::actor]
impl Batch {
    #[internal(Instruction)]
    fn enter(&mut self, ctx: Context<Self>, entry: Entry) {
        self.entered += 1;
        self.entries.insert(&self.entered, &entry);
        if !self.has_timer {
            self.has_timer = true;
            ctx.after(CYCLE, |me| me.tick());
        }
    }

    /// The timer is set here, since one that followed a transfer would hold up a close of the day.
    #[internal(Batch)]
    fn tick(&mut self, ctx: Context<Self>) {
        self.has_timer = self.entries.iter().next().is_some();
        if self.has_timer {
            ctx.after(CYCLE, |me| me.tick());
        }
        if self.has_timer && !self.is_netting {
            self.is_netting = true;
            ctx.me().net().send();
        }
    }

    /// One cycle, which tries every entry that is there as it begins.
    #[internal(Batch)]
    #[overlapping]
    async fn net(ctx: Context<Self>) -> Result<()> {
        let (mut next, last) = (0, ctx.read(|it| it.entered)?);
        while next <= last {
            let entries: Vec<_> =
                ctx.read(|it| it.entries.range(next..=last).take(TRADES_MAX).collect())?;
            let Some((number, _)) = entries.last() else { break };
            next = number + 1;
            settle(ctx, entries).await?;
        }
        ctx.with(|it| it.is_netting = false)
    }
}

/// Settles all that it can at once. While a firm is short, its latest trade is left for the next cycle.
async fn settle(ctx: Context<Batch>, mut included: Vec<(u64, Entry)>) -> Result<()> {
    let mut left_out = Vec::new();
    while let Err(refusal) = ctx.transfer(included.iter().flat_map(|(_, it)| it.trade.legs())).await
    {
        let latest = included.iter().rposition(|(_, it)| it.trade.adds_to(&refusal));
        left_out.push(included.remove(latest.expect("a refusal names a firm that has a leg")));
    }

    left_out.retain(|(_, it)| it.deadline_ms <= ctx.now_ms());
    ctx.with(|batch| {
        for (ended, status) in [(included, Status::Settled), (left_out, Status::Expired)] {
            for (number, entry) in ended {
                batch.entries.remove(&number);
                ctx.actor::<Instruction>(&entry.instruction).end(status).send();
            }
        }
    })
}
