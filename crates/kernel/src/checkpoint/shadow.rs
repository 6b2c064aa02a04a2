//! For tests: what storage would hold of one part of a kernel.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::checkpoint::{Delta, Listing, Part, Saved};
use crate::{BatchIndex, Record, RootSum};

/// All checkpoints of a part, laid over each other.
#[derive(Default)]
pub(crate) struct Shadow {
    records: BTreeMap<Bytes, Bytes>,
    sum: RootSum,
}

impl Shadow {
    /// Takes a checkpoint and returns it, after checking that no change escaped it.
    pub fn follow(&mut self, part: &mut impl Part) -> Vec<Record> {
        let mut delta = Delta::new(BatchIndex(0));
        part.checkpoint(&mut delta);
        let changes = delta.seal(&mut self.sum);
        assert!(changes.is_sorted_by(|a, b| a.key < b.key));
        for Record { key, value } in changes.iter().cloned() {
            match value {
                Some(value) => drop(self.records.insert(key, value)),
                None => assert!(self.records.remove(&key).is_some(), "removed, but never written"),
            }
        }
        let (mut listing, mut sum) = (Listing::default(), RootSum::default());
        part.list(&mut listing);
        assert_eq!(self.records, listing.records);
        listing.records.iter().for_each(|(key, value)| sum.add(key, value));
        assert_eq!(self.sum, sum);
        changes
    }

    pub fn records(&self) -> &BTreeMap<Bytes, Bytes> {
        &self.records
    }

    pub fn saved(&self) -> Saved {
        Saved::new(self.records.clone())
    }
}
