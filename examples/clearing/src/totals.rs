//! Running totals, which follow the accounts by one message.

use crate::cycle::Cycle;
use crate::trade::Trade;

/// The clearing house's own income.
#[crankworks::state]
#[derive(Default)]
pub struct House {
    fees: i64,
}

#[crankworks::actor]
impl House {
    pub const ID: &str = "main";

    #[internal(Trade, Cycle)]
    fn collect(&mut self, fees: i64) {
        self.fees += fees;
    }

    /// The fees of all trades that stand.
    #[view]
    fn fees(&self) -> i64 {
        self.fees
    }
}

/// What has been traded in one symbol.
#[crankworks::state]
#[derive(Default)]
pub struct Symbol {
    volume: Volume,
}

/// The sums are wide, since a message that overflowed them could no longer fail its trade.
#[crankworks::data]
#[derive(Default, Clone, Copy)]
pub struct Volume {
    qty: i128,
    notional: i128,
}

impl Volume {
    pub fn new(qty: i64, notional: i64) -> Self {
        Self { qty: qty.into(), notional: notional.into() }
    }

    pub fn add(&mut self, more: Self) {
        self.qty += more.qty;
        self.notional += more.notional;
    }
}

#[crankworks::actor]
impl Symbol {
    #[internal(Trade, Cycle)]
    fn record(&mut self, volume: Volume) {
        self.volume.add(volume);
    }

    /// The shares and the cash of all trades that stand.
    #[view]
    fn volume(&self) -> Volume {
        self.volume
    }
}
