//! What a client can know of one firm's amount of one asset.

use std::ops::RangeInclusive;

use super::End;

/// Totals of the trades that move something one way. They only grow, so two snapshots bound all
/// that can have happened between them.
///
/// Invariant: `settled + withdrawn <= offered`, and the difference is in flight.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Flow {
    pub offered: u64,
    pub settled: u64,
    pub withdrawn: u64,
}

#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Account {
    pub(super) opening: u64,
    pub(super) incoming: Flow,
    pub(super) outgoing: Flow,
    /// For shares: the cash that the firm gave in exchange for `incoming`, and got for `outgoing`.
    pub(super) paid: Flow,
    pub(super) received: Flow,
}

impl Flow {
    /// Records that a trade has ended, or with no end, that it is about to be sent.
    pub fn record(&mut self, amount: u64, end: Option<End>) {
        match end {
            None => self.offered += amount,
            Some(End::Settled) => self.settled += amount,
            Some(End::Rejected | End::Refused) => self.withdrawn += amount,
        }
    }

    /// The most that can have moved by now.
    pub fn at_most(&self) -> u64 {
        self.offered - self.withdrawn
    }

    /// The total of the trades that were in flight at any time since `before`.
    pub fn overlapping(&self, before: &Self) -> u64 {
        self.offered - before.settled - before.withdrawn
    }
}

impl Account {
    /// Every amount that the firm can have owned at some time since `before`.
    pub fn possible(&self, before: &Self) -> RangeInclusive<u64> {
        let least =
            (self.opening + before.incoming.settled).saturating_sub(self.outgoing.at_most());
        let most = (self.opening + self.incoming.at_most()).saturating_sub(before.outgoing.settled);
        least..=most
    }

    /// By how much the trades in these shares can have changed the firm's cash, if it has `amount` of them.
    ///
    /// At either end of what is possible, the amount tells which trades a read shows. So the cash must
    /// show just those.
    pub fn cash_change(&self, before: &Self, amount: u64) -> (i128, i128) {
        let difference = |plus: u64, minus: u64| i128::from(plus) - i128::from(minus);
        let all_bought = difference(before.received.settled, self.paid.at_most());
        let all_sold = difference(self.received.at_most(), before.paid.settled);
        match difference(amount, self.opening) {
            net if net == difference(self.incoming.at_most(), before.outgoing.settled) => {
                (all_bought, all_bought)
            }
            net if net == difference(before.incoming.settled, self.outgoing.at_most()) => {
                (all_sold, all_sold)
            }
            _ => (all_bought, all_sold),
        }
    }

    /// How much can have been offered in all, from the opening on, with no hold from now on failing.
    pub fn cover(&self) -> u64 {
        self.opening + self.incoming.settled + self.outgoing.withdrawn
    }

    /// Whether a hold can have failed since the account had that cover. Trades that were rejected
    /// meanwhile count too, since each may have held its amount for a while.
    pub fn can_have_been_short(&self, cover_before: u64) -> bool {
        cover_before < self.outgoing.offered
    }

    /// Whether more has left than can ever have been there.
    pub fn is_overdrawn(&self) -> bool {
        self.opening + self.incoming.at_most() < self.outgoing.settled
    }

    /// By how much the settled trades have changed the amount.
    pub fn net(&self) -> i128 {
        i128::from(self.incoming.settled) - i128::from(self.outgoing.settled)
    }
}
