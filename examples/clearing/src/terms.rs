//! What two firms have agreed.

use crankworks::{Result, check_id, ensure};

/// Who buys what from whom.
#[crankworks::data]
#[derive(Clone)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    pub buyer: String,
    pub seller: String,
    pub symbol: String,
    pub qty: u32,
    /// The cash for each share.
    pub price: u32,
}

impl Terms {
    pub fn check(&self) -> Result<()> {
        ensure!(self.buyer != self.seller, "a trade needs two firms");
        ensure!(self.qty > 0, "a trade needs at least one share");
        [&self.buyer, &self.seller, &self.symbol].into_iter().try_for_each(|name| check_id(name))
    }
}
