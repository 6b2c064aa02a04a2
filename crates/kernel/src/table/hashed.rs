//! A table for entries that are only ever found by their key.

use std::collections::BTreeMap;
use std::hash::Hash;

use crate::Fault;
use crate::changes::{Changes, Tracked};
use crate::checkpoint::{Delta, Field, Listing, Part, Saved, Section};
use crate::lookup::Lookup;

/// Like a [`Table`](super::Table), but it has no order and is several times faster when cold.
pub(crate) struct HashedTable<K, V> {
    entries: Lookup<K, Tracked<V>>,
    changes: Changes<K, V>,
    /// How many entries the scrub has passed. One that moves meanwhile may wait for the next round.
    scrubbed: usize,
}

impl<K: Field + Hash + Ord, V: Field> HashedTable<K, V> {
    pub fn restore(section: Section, saved: &mut Saved) -> Result<Self, Fault> {
        let saved = saved.take::<K, V>(section)?.into_iter();
        let entries = saved.map(|(key, value)| (key, Tracked::saved(value))).collect();
        Ok(Self { entries, changes: Changes::new(section), scrubbed: 0 })
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.entries.get(key).map(|tracked| &**tracked)
    }

    /// Every entry, in the order of the keys. This sorts them all, so it is for rare occasions.
    pub fn sorted(&self) -> impl Iterator<Item = (&K, &V)> {
        let entries = self.entries.unordered(0).map(|(key, tracked)| (key, &**tracked));
        entries.collect::<BTreeMap<_, _>>().into_iter()
    }

    /// Returns the value that was there.
    pub fn insert(&mut self, key: &K, value: V) -> Option<V> {
        if let Some(tracked) = self.entries.get_mut(key) {
            return Some(self.changes.replace(key, tracked, value));
        }
        self.entries.add(key.clone(), self.changes.insert(key.clone(), value));
        None
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.entries.remove(key).map(|tracked| self.changes.remove(key, tracked))
    }

    /// Checks further values while the budget lasts. Returns whether it came to the end.
    pub fn scrub(
        &mut self,
        budget: &mut usize,
        check: impl Fn(&V) -> Result<(), Fault>,
    ) -> Result<bool, Fault> {
        for (_, value) in self.entries.unordered(self.scrubbed) {
            if *budget == 0 {
                return Ok(false);
            }
            check(value)?;
            (*budget, self.scrubbed) = (*budget - 1, self.scrubbed + 1);
        }
        self.scrubbed = 0;
        Ok(true)
    }
}

impl<K: Field + Hash + Ord, V: Field> Part for HashedTable<K, V> {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.changes.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        for (key, value) in self.entries.unordered(0) {
            listing.push(self.changes.section(), key, &**value);
        }
    }
}
