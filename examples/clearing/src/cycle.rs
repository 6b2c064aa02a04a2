//! Netting: many trades that settle together, so that each firm needs only the sum of its own.

use crankworks::{Context, Map, Result, ensure};

use crate::net::Net;
use crate::terms::Terms;

#[crankworks::state]
#[derive(Default)]
pub struct Cycle {
    trades: Map<u64, Terms>,
    entered: u64,
    is_settled: bool,
}

#[crankworks::actor]
impl Cycle {
    /// Enters trades, and answers with the number of the first. They are numbered in order.
    #[public]
    fn enter(&mut self, trades: Vec<Terms>) -> Result<u64> {
        self.require_open()?;
        let first = self.entered;
        for terms in trades {
            terms.check()?;
            self.trades.insert(&self.entered, &terms);
            self.entered += 1;
        }
        Ok(first)
    }

    /// Takes a trade out, such as one that keeps the others from settling.
    #[public]
    fn withdraw(&mut self, number: u64) -> Result<()> {
        self.require_open()?;
        ensure!(self.trades.take(&number).is_some(), "the cycle has no trade {number}");
        Ok(())
    }

    /// Settles every trade, or none if any account refuses its sum. Answers how many there were.
    #[public]
    #[atomic(fuel = 16)]
    async fn settle(ctx: Context<Self>) -> Result<usize> {
        let mut net = Net::default();
        let count = ctx.with(|cycle| {
            cycle.require_open()?;
            cycle.is_settled = true;
            Result::<_>::Ok(cycle.trades.iter().map(|(_, terms)| net.add(&terms)).count())
        })??;
        net.post(ctx).await?;
        Ok(count)
    }

    fn require_open(&self) -> Result<()> {
        ensure!(!self.is_settled, "the cycle has settled");
        Ok(())
    }
}
