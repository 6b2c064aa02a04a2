//! One firm's side of a trade, and the names of the assets that it changes.

/// The name of a firm's cash in its escrow.
pub const CASH: &str = "cash";
/// What begins the name of each of its holdings there. The symbol follows.
pub const SHARES: &str = "shares/";

/// How a firm's cash and its shares of one symbol are to change.
#[crankworks::data]
#[derive(Clone)]
pub struct Leg {
    pub symbol: String,
    pub cash: i64,
    pub shares: i64,
}

impl Leg {
    /// The other firm's side.
    pub fn opposite(self) -> Self {
        Self { symbol: self.symbol, cash: -self.cash, shares: -self.shares }
    }

    /// What it asks of the firm's escrow.
    pub fn changes(&self) -> [(String, i64); 2] {
        [(CASH.into(), self.cash), (shares_of(&self.symbol), self.shares)]
    }
}

/// The name of a holding in a firm's escrow.
pub fn shares_of(symbol: &str) -> String {
    String::with_capacity(SHARES.len() + symbol.len()) + SHARES + symbol
}
