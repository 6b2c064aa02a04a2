//! A kernel's whole state, seen as a set of records.
//!
//! Storage sees only keys and values. How it layers, merges and compresses them is its own affair,
//! because the root depends on the set alone.

use bytes::Bytes;

use crate::{BatchIndex, Hash};

/// One piece of a kernel's state.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Record {
    /// Its name, unique in the kernel.
    pub key: Bytes,
    /// Its content or, in a delta, nothing if it was removed.
    pub value: Option<Bytes>,
}

/// What has changed since the last checkpoint. Cheap to take on the crank loop; the work is in
/// [`seal`](Self::seal), which any thread can do while the kernel runs on.
#[derive(Debug)]
pub struct Delta;

/// A hash of a set of records that can be updated one record at a time, in any order.
#[derive(Debug, Clone, Default)]
pub struct RootSum;

impl Delta {
    /// The batch after which it was taken.
    pub fn batch(&self) -> BatchIndex {
        todo!()
    }

    /// Encodes the changes, in the order of their keys, and moves `sum` from the last checkpoint's
    /// records to this one's.
    pub fn seal(self, _sum: &mut RootSum) -> Vec<Record> {
        todo!()
    }
}

impl RootSum {
    /// Counts a record in.
    pub fn add(&mut self, _key: &[u8], _value: &[u8]) {
        todo!()
    }

    /// The state root.
    pub fn root(&self) -> Hash {
        todo!()
    }
}
