//! The state root: a hash of a set.
//!
//! Each record is stretched into 1,024 numbers of 16 bits, and the set's sum is theirs, lane by
//! lane (the lattice hash of Bellare and Micciancio, at the size known as LtHash16). Sums commute
//! and can be undone, so the root costs what changed and does not depend on when, or how often,
//! checkpoints were taken.

use std::fmt;

use crate::{Hash, file_name};

const LANES: usize = 1024;

/// A hash of a set of records that can be updated one record at a time, in any order.
#[derive(Clone, PartialEq, Eq)]
pub struct RootSum(Box<[u16; LANES]>);

impl RootSum {
    /// Counts a record in, unless it stands for a [file](crate::Files).
    pub fn add(&mut self, key: &[u8], value: &[u8]) {
        self.combine(key, value, u16::wrapping_add);
    }

    /// Takes out a record that was counted in.
    pub fn remove(&mut self, key: &[u8], value: &[u8]) {
        self.combine(key, value, u16::wrapping_sub);
    }

    /// Counts in all the records of another sum.
    pub fn join(&mut self, other: &Self) {
        self.0.iter_mut().zip(&*other.0).for_each(|(lane, more)| *lane = lane.wrapping_add(*more));
    }

    /// The state root.
    pub fn root(&self) -> Hash {
        Hash::of(self.0.map(u16::to_le_bytes).as_flattened())
    }

    fn combine(&mut self, key: &[u8], value: &[u8], operation: impl Fn(u16, u16) -> u16) {
        if file_name(key).is_some() {
            return;
        }
        let mut hasher = blake3::Hasher::new();
        // BLAKE3 hashes chunks side by side only if it is given them at once, so the long part comes first.
        hasher.update(value).update(key).update(&(key.len() as u64).to_le_bytes());
        let mut stretched = [[0; 2]; LANES];
        hasher.finalize_xof().fill(stretched.as_flattened_mut());
        for (lane, bytes) in self.0.iter_mut().zip(&stretched) {
            *lane = operation(*lane, u16::from_le_bytes(*bytes));
        }
    }
}

impl Default for RootSum {
    fn default() -> Self {
        Self(Box::new([0; LANES]))
    }
}

impl fmt::Debug for RootSum {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "RootSum({})", self.root())
    }
}
