//! How the kernel knows what has changed since the last checkpoint.
//!
//! A value that belongs in a checkpoint lives in a [`Tracked`], which only a [`Changes`] can make,
//! alter or take apart. `Changes` keeps each changed value as it was and as it is, so a checkpoint
//! just takes the list, however long. What comes and goes between two checkpoints, as most holds
//! and tasks do, leaves nothing behind.
//!
//! Messages and turns seldom outlive their batch, so they start *young*: in no list at all. Their
//! owner must [`adopt`](Changes::adopt) the few that live on, at the latest before a checkpoint.

use std::mem;
use std::ops::{Deref, DerefMut};

use crate::checkpoint::{Change, Delta, Field, Listing, Section};

/// The list of changes grows by this many at a time. Doubling it would stop the kernel for long.
const CHUNK: usize = 1024;

/// The era of a value that no checkpoint holds and no list knows of.
const YOUNG: u32 = u32::MAX;

/// A value whose changes are recorded.
///
/// Invariant: if `era` is that of its [`Changes`], then `change` is its entry there.
pub(crate) struct Tracked<V> {
    value: V,
    era: u32,
    change: u32,
}

impl<V> Tracked<V> {
    /// A value just read from a checkpoint.
    pub fn saved(value: V) -> Self {
        Self { value, era: 0, change: 0 }
    }

    /// A new value that costs nothing to change or remove, until it is adopted.
    pub fn young(value: V) -> Self {
        Self { value, era: YOUNG, change: 0 }
    }

    pub fn is_young(&self) -> bool {
        self.era == YOUNG
    }
}

impl<V> Deref for Tracked<V> {
    type Target = V;

    fn deref(&self) -> &V {
        &self.value
    }
}

/// The changes to one section's records.
pub(crate) struct Changes<K, V> {
    section: Section,
    /// Counts checkpoints from 1. Moving it on marks every value as saved at once.
    era: u32,
    /// They lie apart, since a kernel has dozens, and every batch fetches all of its own fields.
    lists: Box<Lists<K, V>>,
}

struct Lists<K, V> {
    /// All but the last are full.
    chunks: Vec<Vec<Change<K, V>>>,
    /// Entries that have neither value, and can be used again.
    free: Vec<u32>,
}

impl<K: Field, V: Field> Changes<K, V> {
    pub fn new(section: Section) -> Self {
        Self { section, era: 1, lists: Box::new(Lists { chunks: Vec::new(), free: Vec::new() }) }
    }

    pub fn insert(&mut self, key: K, value: V) -> Tracked<V> {
        let change = self.record(key, None, Some(value.clone()));
        Tracked { value, era: self.era, change }
    }

    /// Records a young value, so that the next checkpoint holds it. Any other is left as it is.
    pub fn adopt(&mut self, key: K, tracked: &mut Tracked<V>) {
        if tracked.is_young() {
            tracked.change = self.record(key, None, Some(tracked.value.clone()));
            tracked.era = self.era;
        }
    }

    /// Returns the value that was there.
    pub fn replace(&mut self, key: &K, tracked: &mut Tracked<V>, value: V) -> V {
        if tracked.era == self.era {
            self.entry(tracked.change).after = Some(value.clone());
        } else if !tracked.is_young() {
            let (before, after) = (tracked.value.clone(), value.clone());
            tracked.change = self.record(key.clone(), Some(before), Some(after));
            tracked.era = self.era;
        }
        mem::replace(&mut tracked.value, value)
    }

    pub fn remove(&mut self, key: &K, tracked: Tracked<V>) -> V {
        if tracked.era == self.era {
            let change = self.entry(tracked.change);
            change.after = None;
            if change.before.is_none() {
                self.lists.free.push(tracked.change);
            }
        } else if !tracked.is_young() {
            self.record(key.clone(), Some(tracked.value.clone()), None);
        }
        tracked.value
    }

    pub fn checkpoint(&mut self, delta: &mut Delta) {
        if !self.lists.chunks.is_empty() {
            self.era += 1;
            self.lists.free.clear();
            delta.push(self.section, mem::take(&mut self.lists.chunks).into_iter().flatten());
        }
    }

    pub fn section(&self) -> Section {
        self.section
    }

    fn record(&mut self, key: K, before: Option<V>, after: Option<V>) -> u32 {
        let change = Change { key, before, after };
        if let Some(place) = self.lists.free.pop() {
            *self.entry(place) = change;
            return place;
        }
        if self.lists.chunks.last().is_none_or(|chunk| chunk.len() == CHUNK) {
            self.lists.chunks.push(Vec::new());
        }
        let last = self.lists.chunks.len() - 1;
        let place = last * CHUNK + self.lists.chunks[last].len();
        self.lists.chunks[last].push(change);
        u32::try_from(place).expect("four billion changes do not fit in memory")
    }

    fn entry(&mut self, place: u32) -> &mut Change<K, V> {
        &mut self.lists.chunks[place as usize / CHUNK][place as usize % CHUNK]
    }
}

/// A small value that changes all the time, so it is compared at a checkpoint instead of tracked.
/// While it is the default it has no record.
pub(crate) struct Register<K, V> {
    section: Section,
    key: K,
    now: V,
    /// Nothing for the default.
    saved: Option<Box<V>>,
}

impl<K: Field, V: Field + Default + PartialEq> Register<K, V> {
    pub fn new(section: Section, key: K, saved: Option<V>) -> Self {
        Self { section, key, now: saved.clone().unwrap_or_default(), saved: saved.map(Box::new) }
    }

    pub fn checkpoint(&mut self, delta: &mut Delta) {
        let now = Some(&self.now).filter(|now| **now != V::default());
        if now != self.saved.as_deref() {
            let before = mem::replace(&mut self.saved, now.cloned().map(Box::new)).map(|it| *it);
            let change = Change { key: self.key.clone(), before, after: now.cloned() };
            delta.push(self.section, std::iter::once(change));
        }
    }

    pub fn list(&self, listing: &mut Listing) {
        if self.now != V::default() {
            listing.push(self.section, &self.key, &self.now);
        }
    }
}

impl<K, V> Deref for Register<K, V> {
    type Target = V;

    fn deref(&self) -> &V {
        &self.now
    }
}

impl<K, V> DerefMut for Register<K, V> {
    fn deref_mut(&mut self) -> &mut V {
        &mut self.now
    }
}
