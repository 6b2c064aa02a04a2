//! What two firms have agreed to exchange.

use crankworks::{Leg, PartyRefusal, TransferRefusal};

use crate::firm::Firm;

const CASH: &str = "cash";

/// Shares against cash.
#[crankworks::data]
#[derive(Default, Clone)]
pub struct Trade {
    buyer: String,
    seller: String,
    symbol: String,
    shares: u32,
    cash: u32,
}

impl Trade {
    pub fn firms(&self) -> [&str; 2] {
        [&self.buyer, &self.seller]
    }

    pub fn legs(&self) -> [Leg; 2] {
        [
            Leg::new::<Firm>(&self.buyer, &self.seller, CASH, self.cash.into()),
            Leg::new::<Firm>(&self.seller, &self.buyer, &self.symbol, self.shares.into()),
        ]
    }

    /// Whether it is between two firms, and its symbol can name an asset.
    pub fn is_valid(&self) -> bool {
        let is_symbol = (1..=12).contains(&self.symbol.len())
            && self.symbol.bytes().all(|it| it.is_ascii_uppercase() || it.is_ascii_digit());
        is_symbol
            && self.buyer != self.seller
            && self.firms().iter().all(|it| (1..=64).contains(&it.len()))
    }

    /// Whether to leave it out would help a transfer that was refused.
    pub fn adds_to(&self, TransferRefusal { id, refusal, .. }: &TransferRefusal) -> bool {
        match refusal {
            Some(PartyRefusal::Short(asset)) if asset == CASH => self.buyer == *id,
            Some(PartyRefusal::Short(asset)) => self.seller == *id && self.symbol == *asset,
            _ => self.firms().contains(&id.as_str()),
        }
    }
}
