//! Whether the changes to escrows add up.

use std::iter::Sum;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// A checksum of how much of each asset trades have put into escrows, less what they have taken out.
///
/// Those of all kernels add up to the cluster's, which a whole trade leaves as it was. Two that are equal stand for the same
/// amounts, but for a chance of about 2^-63. The default is that of a new cluster.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Imbalance(u64);

impl Imbalance {
    pub(crate) fn add(&mut self, asset: &[u8], change: i64) {
        // With an odd factor, no change to one asset gives zero.
        self.0 = self.0.wrapping_add((xxh3_64(asset) | 1).wrapping_mul(change.cast_unsigned()));
    }
}

impl Sum for Imbalance {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        Self(all.fold(0, |sum, it| sum.wrapping_add(it.0)))
    }
}
