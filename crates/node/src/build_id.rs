//! The identity of a build of the program.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Replicas of one build compute the same results. Those of different builds usually do, but nothing promises it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Build(#[serde(with = "postcard::fixint::le")] pub u64);

impl fmt::Display for Build {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for Build {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let number = u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16);
        number.map(Self).ok_or("a build is 16 hexadecimal digits, as a node logs it")
    }
}
