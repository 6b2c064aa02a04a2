//! A hash table that never stops for long, and whose order cannot reach a result.
//!
//! A kernel's state is mostly cold, and there a B-tree pays several cache misses at each level where
//! this pays two in all. It is made of shards, and grows by splitting one at a time (linear hashing),
//! so the longest pause is that of a shard however many entries there are.
//!
//! The hasher's seed differs in every process, so that no client can choose names that collide. That
//! is safe because only [`Lookup::unordered`] shows the order, to callers that sort or only check.

use std::hash::{BuildHasher, Hash};
use std::mem;

use hashbrown::{DefaultHashBuilder, HashTable};
use smallvec::{SmallVec, smallvec};

/// The average size of a shard. Splitting one takes about a tenth of a millisecond.
const SHARD_ENTRIES: usize = 1024;

pub(crate) struct Lookup<K, V> {
    /// Never empty.
    shards: SmallVec<[HashTable<(K, V)>; 1]>,
    hasher: DefaultHashBuilder,
    len: usize,
}

impl<K: Hash + Eq, V> Lookup<K, V> {
    pub fn new() -> Self {
        Self::with_room_for(0)
    }

    pub fn with_room_for(entries: usize) -> Self {
        let first = HashTable::with_capacity(entries.min(SHARD_ENTRIES));
        Self { shards: smallvec![first], hasher: DefaultHashBuilder::default(), len: 0 }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    #[inline(always)]
    pub fn get(&self, key: &K) -> Option<&V> {
        if self.len == 0 { None } else { self.find(key) }
    }

    fn find(&self, key: &K) -> Option<&V> {
        let (shard, hash) = self.locate(key);
        self.shards[shard].find(hash, |entry| entry.0 == *key).map(|entry| &entry.1)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let (shard, hash) = self.locate(key);
        self.shards[shard].find_mut(hash, |entry| entry.0 == *key).map(|entry| &mut entry.1)
    }

    /// Adds an entry whose key is not there.
    pub fn add(&mut self, key: K, value: V) {
        self.len += 1;
        if self.len > self.shards.len() * SHARD_ENTRIES {
            self.split_shard();
        }
        self.place((key, value));
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        if self.len == 0 {
            return None;
        }
        let (shard, hash) = self.locate(key);
        let entry = self.shards[shard].find_entry(hash, |(at, _)| at == key);
        let ((_, value), _) = entry.ok()?.remove();
        self.len -= 1;
        Some(value)
    }

    /// Lets `is_done` change an entry, and drops that if it says so.
    #[inline]
    pub fn remove_if(&mut self, key: &K, is_done: impl FnOnce(&mut V) -> bool) {
        let (shard, hash) = self.locate(key);
        if let Ok(mut entry) = self.shards[shard].find_entry(hash, |(at, _)| at == key)
            && is_done(&mut entry.get_mut().1)
        {
            entry.remove();
            self.len -= 1;
        }
    }

    /// The entries, in an order that differs on every replica, without the first so many.
    pub fn unordered(&self, mut skipped: usize) -> impl Iterator<Item = &(K, V)> {
        let mut shards = &self.shards[..];
        while let [first, rest @ ..] = shards
            && first.len() <= skipped
        {
            (shards, skipped) = (rest, skipped - first.len());
        }
        shards.iter().flatten().skip(skipped)
    }

    pub fn into_unordered(self) -> impl Iterator<Item = (K, V)> {
        self.shards.into_iter().flatten()
    }

    /// A key's shard and hash. The shard takes bits that its own table does not use.
    #[inline(always)]
    fn locate(&self, key: &K) -> (usize, u64) {
        let (hash, shards) = (self.hasher.hash_one(key), self.shards.len());
        if shards == 1 {
            return (0, hash);
        }
        let mask = shards.next_power_of_two() - 1;
        let shard = (hash >> 32) as usize & mask;
        // A shard that is not there yet is still part of the one that it will split from.
        (if shard < shards { shard } else { shard & (mask >> 1) }, hash)
    }

    fn place(&mut self, entry: (K, V)) {
        let (shard, hash) = self.locate(&entry.0);
        self.shards[shard].insert_unique(hash, entry, |(key, _)| self.hasher.hash_one(key));
    }

    #[cold]
    fn split_shard(&mut self) {
        let next = self.shards.len() - (1 << self.shards.len().ilog2());
        let half = self.shards[next].len() / 2;
        let whole = mem::replace(&mut self.shards[next], HashTable::with_capacity(half));
        self.shards.push(HashTable::with_capacity(half));
        whole.into_iter().for_each(|entry| self.place(entry));
    }
}

impl<K: Hash + Eq, V> Default for Lookup<K, V> {
    fn default() -> Self {
        Self::new()
    }
}

impl<K: Hash + Eq, V> FromIterator<(K, V)> for Lookup<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        let mut lookup = Self::new();
        entries.into_iter().for_each(|(key, value)| lookup.add(key, value));
        lookup
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_outlive_every_split_and_no_shard_grows_with_the_whole() {
        let mut lookup: Lookup<u32, u32> = (0..50_000).map(|value| (value, 2 * value)).collect();
        assert!(lookup.shards.iter().all(|shard| shard.len() < 3 * SHARD_ENTRIES));
        assert_eq!(lookup.unordered(12_345).count(), 50_000 - 12_345);
        for key in 0..25_000 {
            assert_eq!(lookup.remove(&(2 * key + 1)), Some(4 * key + 2));
            assert_eq!(lookup.get(&(2 * key)), Some(&(4 * key)));
        }
        assert_eq!((lookup.len(), lookup.get(&1)), (25_000, None));
    }
}
