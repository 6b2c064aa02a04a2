//! A firm's stock of one asset: its cash, or its shares of one symbol.

use crate::Amount;

/// What a firm owns of one asset, and how its open holds would change that.
///
/// Invariant: `outgoing <= owned`, and `owned + incoming` is an [`Amount`]. So whichever of the
/// holds commit, in whatever order, the account neither goes below zero nor overflows.
#[crankworks::data]
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Account {
    owned: i64,
    outgoing: i64,
    incoming: i64,
}

/// Why an account cannot promise a change.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Refusal {
    Short,
    Overflow,
}

impl Account {
    pub fn new(owned: Amount) -> Self {
        Self { owned: owned.into(), outgoing: 0, incoming: 0 }
    }

    /// What the firm owns, held or not.
    pub fn owned(self) -> Amount {
        Amount::try_from(self.owned.cast_unsigned()).expect("an account is never below zero")
    }

    /// Sets aside what a change needs: the asset if it is negative, room if it is positive.
    pub fn hold(&mut self, change: i64) -> Result<(), Refusal> {
        if change < self.outgoing - self.owned {
            Err(Refusal::Short)
        } else if change > i64::MAX - self.owned - self.incoming {
            Err(Refusal::Overflow)
        } else {
            *self.set_aside(change) += change.abs();
            Ok(())
        }
    }

    /// Forgets a change that was held.
    pub fn release(&mut self, change: i64) {
        *self.set_aside(change) -= change.abs();
    }

    /// Makes a change that was held.
    pub fn commit(&mut self, change: i64) {
        self.release(change);
        self.owned += change;
    }

    fn set_aside(&mut self, change: i64) -> &mut i64 {
        if change < 0 { &mut self.outgoing } else { &mut self.incoming }
    }
}
