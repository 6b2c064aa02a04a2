//! The stretch of a cluster's life between two recoveries.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Nodes of different generations never work together. The default is the first.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Generation {
    /// How many recoveries came before it.
    pub number: u32,
    /// Tells it from any other of that number.
    pub id: u64,
}

impl fmt::Display for Generation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:016x}", self.number, self.id)
    }
}
