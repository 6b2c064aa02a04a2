//! An ordered map whose entries are checkpoint records.

mod hashed;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::{Bound, RangeBounds};

pub(crate) use self::hashed::HashedTable;
use crate::Fault;
use crate::checkpoint::changes::{Changes, Tracked};
use crate::checkpoint::{Delta, Field, Listing, Part, Saved, Section};

/// For entries that are read in order, or are few. The others go in a [`HashedTable`].
pub(crate) struct Table<K, V> {
    entries: BTreeMap<K, Tracked<V>>,
    changes: Changes<K, V>,
    /// Where the scrub goes on. It affects no result, so it is not saved.
    scrubbed: Box<Bound<K>>,
}

impl<K: Field + Ord, V: Field> Table<K, V> {
    pub fn restore(section: Section, saved: &mut Saved) -> Result<Self, Fault> {
        Ok(Self::of(section, saved.take(section)?))
    }

    /// A table of entries that the last checkpoint holds already.
    pub fn of(section: Section, saved: impl IntoIterator<Item = (K, V)>) -> Self {
        let entries = saved.into_iter().map(|(key, value)| (key, Tracked::saved(value))).collect();
        Self { entries, changes: Changes::new(section), scrubbed: Box::new(Bound::Unbounded) }
    }

    /// Adds an entry that the last checkpoint holds already.
    pub fn add_saved(&mut self, key: K, value: V) {
        self.entries.insert(key, Tracked::saved(value));
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.entries.get(key).map(|tracked| &**tracked)
    }

    pub fn contains(&self, key: &K) -> bool {
        self.entries.contains_key(key)
    }

    pub fn first(&self) -> Option<&K> {
        self.entries.first_key_value().map(|(key, _)| key)
    }

    pub fn range(&self, keys: impl RangeBounds<K>) -> impl DoubleEndedIterator<Item = (&K, &V)> {
        self.entries.range(keys).map(|(key, tracked)| (key, &**tracked))
    }

    /// Returns the value that was there.
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        match self.entries.entry(key.clone()) {
            Entry::Occupied(entry) => Some(self.changes.replace(&key, entry.into_mut(), value)),
            Entry::Vacant(entry) => {
                entry.insert(self.changes.insert(key, value));
                None
            }
        }
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.entries.remove(key).map(|tracked| self.changes.remove(key, tracked))
    }

    pub fn remove_if(&mut self, is_unwanted: impl Fn(&K) -> bool) {
        for (key, tracked) in self.entries.extract_if(.., |key, _| is_unwanted(key)) {
            self.changes.remove(&key, tracked);
        }
    }

    /// Inserts or, with no value, removes.
    pub fn set(&mut self, key: &K, value: Option<V>) -> Option<V> {
        match value {
            Some(value) => self.insert(key.clone(), value),
            None => self.remove(key),
        }
    }

    /// Checks further values while the budget lasts. Returns whether it came to the end.
    pub fn scrub(
        &mut self,
        budget: &mut usize,
        check: impl Fn(&V) -> Result<(), Fault>,
    ) -> Result<bool, Fault> {
        scrub_tree(&self.entries, &mut self.scrubbed, budget, check)
    }
}

/// Checks a tree's values from a bound on, and leaves the bound where the next call should start.
pub(crate) fn scrub_tree<K: Ord + Clone, V>(
    tree: &BTreeMap<K, Tracked<V>>,
    from: &mut Bound<K>,
    budget: &mut usize,
    check: impl Fn(&V) -> Result<(), Fault>,
) -> Result<bool, Fault> {
    for (key, value) in tree.range((from.as_ref(), Bound::Unbounded)) {
        if *budget == 0 {
            *from = Bound::Included(key.clone());
            return Ok(false);
        }
        check(value)?;
        *budget -= 1;
    }
    *from = Bound::Unbounded;
    Ok(true)
}

impl<K: Field + Ord, V: Field> Part for Table<K, V> {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.changes.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        for (key, value) in self.range(..) {
            listing.push(self.changes.section(), key, value);
        }
    }
}

#[cfg(test)]
mod tests;
