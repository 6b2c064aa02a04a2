//! Quantities of cash and shares.

/// A whole number from 0 to 2^63 - 1, so that it and its negative both fit a signed 64-bit integer.
#[crankworks::data]
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
#[serde(try_from = "u64")]
#[schemars(extend("maximum" = i64::MAX))]
pub struct Amount(u64);

impl Amount {
    /// Nothing.
    pub const ZERO: Self = Self(0);

    /// The sum, unless it is too large.
    pub fn plus(self, other: Self) -> Option<Self> {
        (self.0 + other.0).try_into().ok()
    }

    /// The difference, unless it is below zero.
    pub fn minus(self, other: Self) -> Option<Self> {
        self.0.checked_sub(other.0).map(Self)
    }

    /// The product, unless it is too large.
    pub fn times(self, other: Self) -> Option<Self> {
        self.0.checked_mul(other.0)?.try_into().ok()
    }
}

impl TryFrom<u64> for Amount {
    type Error = &'static str;

    fn try_from(number: u64) -> Result<Self, Self::Error> {
        i64::try_from(number).map(|_| Self(number)).map_err(|_| "an amount is at most 2^63 - 1")
    }
}

impl From<Amount> for i64 {
    fn from(amount: Amount) -> Self {
        amount.0.cast_signed()
    }
}

impl From<Amount> for u64 {
    fn from(amount: Amount) -> Self {
        amount.0
    }
}
