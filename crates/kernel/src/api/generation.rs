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

impl std::str::FromStr for Generation {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(number, id): (&str, &str)| {
            Some(Self { number: number.parse().ok()?, id: u64::from_str_radix(id, 16).ok()? })
        };
        text.split_once('-')
            .and_then(parse)
            .ok_or("a generation is a number, a dash and hex digits")
    }
}
