//! What a client can know of one contract's trades.

use super::account::Flow;
use super::{End, Verdict, require};
use crate::actors::Summary;
use crate::market::TRADE_MAX;

#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct ContractBook {
    count: Flow,
    qty: Flow,
    /// The largest count that any read has shown. No later read may show less.
    count_shown: u64,
}

impl ContractBook {
    pub(super) fn record(&mut self, qty: u64, end: Option<End>) {
        self.count.record(1, end);
        self.qty.record(qty, end);
    }

    pub(super) fn is_touched(&self) -> bool {
        self.count.offered > 0
    }

    /// Checks the totals of a summary that was asked for at `before`.
    pub(super) fn check(&mut self, before: &Self, summary: &Summary) -> Verdict {
        let (count, qty) = (summary.settled_count, summary.settled_qty);
        let counts = before.count.settled.max(before.count_shown)..=self.count.at_most();
        require!(counts.contains(&count), "settled_count is {count}, not in {counts:?}");

        // Each trade that the count includes beyond the least, or leaves out of the most, moves the
        // quantity by at least one share and at most a whole trade.
        let (beyond, left_out) = (count - before.count.settled, self.count.at_most() - count);
        let (least, most) = (before.qty.settled, self.qty.at_most());
        let quantities = (least + beyond).max(most.saturating_sub(left_out * TRADE_MAX.qty))
            ..=(most - left_out).min(least + beyond * TRADE_MAX.qty);
        require!(
            quantities.contains(&qty),
            "settled_qty is {qty} after {count} trades, not in {quantities:?}"
        );
        self.count_shown = self.count_shown.max(count);
        Ok(())
    }
}
