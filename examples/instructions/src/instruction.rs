//! One instruction. Its whole life is one call, `submit`.

use std::collections::BTreeSet;
use std::time::Duration;

use crankworks::{Context, Result, ensure};

use crate::batch::{Batch, Entry};
use crate::firm::Firm;
use crate::trade::Trade;

#[crankworks::state]
#[derive(Default)]
pub struct Instruction {
    status: Status,
    trade: Trade,
    deadline_ms: u64,
    affirmed_by: BTreeSet<String>,
}

#[crankworks::data]
#[derive(Default, Clone, Copy, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    #[default]
    Unsubmitted,
    Unaffirmed,
    Queued,
    Netting,
    Settled,
    Expired,
    Cancelled,
}

#[crankworks::data]
pub struct Terms {
    trade: Trade,
    /// The time to its deadline.
    seconds: u32,
    /// The batch to net it in. With none, it settles by itself.
    batch: Option<String>,
}

#[crankworks::actor(vats = 1024)]
impl Instruction {
    /// Answers `settled` or `expired`, however long that takes. To cancel the instruction, cancel this request.
    #[public]
    #[overlapping]
    async fn submit(ctx: Context<Self>, Terms { trade, seconds, batch }: Terms) -> Result<Status> {
        ensure!(trade.is_valid(), "a trade needs two firms, and a symbol such as ACME");
        ensure!(
            batch.iter().all(|it| (1..=64).contains(&it.len())),
            "a batch's name has 1 to 64 bytes"
        );
        ensure!(ctx.read(|it| it.status)? == Status::Unsubmitted, "it has been submitted already");
        let time = Duration::from_secs(seconds.into());
        let deadline_ms = ctx.now_ms() + time.as_millis() as u64;
        ctx.with(|it| {
            ctx.undo_by(ctx.me().end(Status::Cancelled));
            (it.status, it.trade, it.deadline_ms) =
                (Status::Unaffirmed, trade.clone(), deadline_ms);
        })?;

        let is_affirmed = ctx.wait_until(time, |it| it.affirmed_by.len() == 2).await?;
        match batch {
            _ if !is_affirmed => ctx.with(|it| it.end(ctx, Status::Expired))?,
            None => queue(ctx, trade, deadline_ms).await?,
            Some(batch) => net(ctx, &batch, trade, deadline_ms).await?,
        }
        ctx.read(|it| it.status)
    }

    #[internal(Firm)]
    fn affirm(&mut self, ctx: Context<Self>) -> Result<()> {
        let firm = ctx.caller().id_of::<Firm>()?;
        let is_open = self.status == Status::Unaffirmed && ctx.now_ms() < self.deadline_ms;
        ensure!(is_open, "instruction {} is not waiting to be affirmed", ctx.id());
        ensure!(self.trade.firms().contains(&firm.as_str()), "{firm} is no party to it");
        self.affirmed_by.insert(firm);
        Ok(())
    }

    /// Tells both firms, in their feeds.
    #[internal(Instruction, Batch)]
    fn end(&mut self, ctx: Context<Self>, status: Status) {
        self.status = status;
        ctx.emit_to::<Firm>(&self.trade.firms(), "ended", &status);
    }

    #[view]
    fn status(&self) -> Status {
        self.status
    }

    /// What a firm would be affirming.
    #[view]
    fn trade(&self) -> Trade {
        self.trade.clone()
    }
}

/// Settles as soon as both firms have the funds. Until then it holds nothing, and can be cancelled.
async fn queue(ctx: Context<Instruction>, trade: Trade, deadline_ms: u64) -> Result<()> {
    // The first undo overwrites this, so it needs none of its own.
    ctx.keep_on_failure(|| ctx.with(|it| it.status = Status::Queued))?;
    let moved = ctx.transfer(trade.legs()).until(deadline_ms).await;
    ctx.with(|it| it.end(ctx, if moved.is_ok() { Status::Settled } else { Status::Expired }))
}

/// Leaves the trade to a batch. Other firms may count on it from now on, so a cancel is too late.
async fn net(ctx: Context<Instruction>, batch: &str, trade: Trade, deadline_ms: u64) -> Result<()> {
    ctx.point_of_no_return();
    ctx.with(|it| it.status = Status::Netting)?;
    ctx.actor::<Batch>(batch).enter(Entry { instruction: ctx.id(), trade, deadline_ms }).send();
    ctx.wait_until(Duration::MAX, |it| it.status != Status::Netting).await.map(drop)
}
