//! A table for short-lived entries that are only ever found by their key.

use std::collections::BTreeMap;
use std::hash::Hash;
use std::mem;

use crate::Fault;
use crate::checkpoint::changes::{Changes, Tracked};
use crate::checkpoint::{Delta, Field, Listing, Part, Saved, Section};
use crate::collections::lookup::Lookup;

/// A checkpoint takes about a tenth of a microsecond for each young entry, so any more are tracked at once.
const YOUNG_MAX: usize = 2048;

/// Like a [`Table`](super::Table), but it has no order, and an entry costs no tracking unless it lives to
/// see a checkpoint.
///
/// Invariant: no key is both `young` and `old`.
pub(crate) struct HashedTable<K, V> {
    /// Written since the last checkpoint, and in no list of changes.
    young: Lookup<K, V>,
    old: Lookup<K, Tracked<V>>,
    changes: Changes<K, V>,
    /// How many entries the scrub has passed. One that moves meanwhile may wait for the next round.
    scrubbed: usize,
}

impl<K: Field + Hash + Ord, V: Field> HashedTable<K, V> {
    pub fn restore(section: Section, saved: &mut Saved) -> Result<Self, Fault> {
        let saved = saved.take::<K, V>(section)?.into_iter();
        let old = saved.map(|(key, value)| (key, Tracked::saved(value))).collect();
        Ok(Self { young: Lookup::new(), old, changes: Changes::new(section), scrubbed: 0 })
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.young.get(key).or_else(|| self.old.get(key).map(|tracked| &**tracked))
    }

    /// Every entry, in the order of the keys. This sorts them all, so it is for rare occasions.
    pub fn sorted(&self) -> impl Iterator<Item = (&K, &V)> {
        self.unordered(0).collect::<BTreeMap<_, _>>().into_iter()
    }

    /// Every value, in an order that differs on every replica.
    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.unordered(0).map(|(_, value)| value)
    }

    /// Returns the value that was there.
    pub fn insert(&mut self, key: &K, value: V) -> Option<V> {
        let before = self.remove(key);
        self.add(key, value);
        before
    }

    /// Adds an entry whose key is not there.
    #[inline]
    pub fn add(&mut self, key: &K, value: V) {
        debug_assert!(self.get(key).is_none());
        if self.young.len() < YOUNG_MAX {
            self.young.add(key.clone(), value);
        } else {
            self.old.add(key.clone(), self.changes.insert(key.clone(), value));
        }
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let young = self.young.remove(key);
        young.or_else(|| self.old.remove(key).map(|tracked| self.changes.remove(key, tracked)))
    }

    /// Checks further values while the budget lasts. Returns whether it came to the end.
    pub fn scrub(
        &mut self,
        budget: &mut usize,
        check: impl Fn(&V) -> Result<(), Fault>,
    ) -> Result<bool, Fault> {
        let mut passed = self.scrubbed;
        for (_, value) in self.unordered(passed).take(*budget) {
            check(value)?;
            (*budget, passed) = (*budget - 1, passed + 1);
        }
        let finished = passed >= self.old.len() + self.young.len();
        self.scrubbed = if finished { 0 } else { passed };
        Ok(finished)
    }

    fn unordered(&self, skipped: usize) -> impl Iterator<Item = (&K, &V)> {
        let young = self.young.unordered(skipped.saturating_sub(self.old.len()));
        let old = self.old.unordered(skipped).map(|(key, tracked)| (key, &**tracked));
        old.chain(young.map(|(key, value)| (key, value)))
    }
}

impl<K: Field + Hash + Ord, V: Field> Part for HashedTable<K, V> {
    fn checkpoint(&mut self, delta: &mut Delta) {
        for (key, value) in mem::take(&mut self.young).into_unordered() {
            self.old.add(key.clone(), self.changes.insert(key, value));
        }
        self.changes.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        for (key, value) in self.unordered(0) {
            listing.push(self.changes.section(), key, value);
        }
    }
}
