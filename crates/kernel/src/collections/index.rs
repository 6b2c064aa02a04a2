//! From 32 bits of a name's hash to a number, for millions of names, in one line of memory.
//!
//! It holds no names, so whoever asks must check what a number leads to. In return an entry is eight
//! bytes, and where it lies is known without reading anything cold, so it can be fetched ahead.
//!
//! Like a [`Lookup`](crate::collections::lookup::Lookup), it grows a shard at a time, and has a seed that no client
//! knows and no result depends on.

use std::hash::{BuildHasher, Hash};
use std::mem;

use hashbrown::DefaultHashBuilder;

use crate::collections::prefetch::prefetch;

/// The average size of a shard. Moving one takes well under a tenth of a millisecond.
const SHARD_ENTRIES: usize = 4096;

/// Stands for a name in one index. Its low bits choose the shard, and its high bits the slot.
/// No name has the default.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Tag(u32);

impl Tag {
    /// Makes a tag of a hash with a secret seed.
    #[inline]
    pub fn of(hash: u64) -> Self {
        Self(((hash >> 32) as u32 ^ hash as u32).max(1))
    }
}

pub(crate) struct Index {
    /// Never empty.
    shards: Vec<Shard>,
    hasher: DefaultHashBuilder,
    len: usize,
}

/// Invariant: a slot is vacant, and none lies between an entry's home and the entry.
struct Shard {
    slots: Box<[(Tag, u32)]>,
    len: usize,
}

const VACANT: Tag = Tag(0);

impl Index {
    pub fn new() -> Self {
        Self {
            shards: vec![Shard::with_room_for(0)],
            hasher: DefaultHashBuilder::default(),
            len: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn tag(&self, name: &(impl Hash + ?Sized)) -> Tag {
        Tag::of(self.hasher.hash_one(name))
    }

    /// Fetches the list of shards, unless it is so long that most of it would not be used.
    pub fn prefetch_shards(&self) {
        if self.shards.len() <= 64 {
            prefetch(&self.shards[..]);
        }
    }

    /// Fetches every entry, if there are only a few lines of them.
    pub fn prefetch_if_small(&self) {
        if self.len <= 32 {
            let slots = &self.shards[0].slots;
            prefetch(&slots[..slots.len().min(96)]);
        }
    }

    pub fn prefetch(&self, tag: Tag) {
        let shard = &self.shards[self.shard_of(tag)];
        let from_home = &shard.slots[shard.home(tag)..];
        prefetch(&from_home[..from_home.len().min(6)]);
    }

    /// Every number that was added under a tag.
    #[inline]
    pub fn get_all(&self, tag: Tag) -> impl Iterator<Item = u32> {
        let shard = &self.shards[self.shard_of(tag)];
        let mut at = shard.home(tag);
        std::iter::from_fn(move || {
            loop {
                let (found, number) = shard.slots[at];
                if found == VACANT {
                    return None;
                }
                at = shard.after(at);
                if found == tag {
                    return Some(number);
                }
            }
        })
    }

    /// Every number, in no fixed order.
    pub fn numbers(&self) -> impl Iterator<Item = u32> {
        let slots = self.shards.iter().flat_map(|shard| &shard.slots);
        slots.filter(|(tag, _)| *tag != VACANT).map(|(_, number)| *number)
    }

    /// Adds an entry, beside any that has the same tag.
    pub fn add(&mut self, tag: Tag, number: u32) {
        self.len += 1;
        if self.len > self.shards.len() * SHARD_ENTRIES {
            self.split_shard();
        }
        self.place((tag, number));
    }

    /// Removes an entry, if it is there.
    pub fn remove(&mut self, tag: Tag, number: u32) {
        let shard = self.shard_of(tag);
        self.len -= usize::from(self.shards[shard].remove((tag, number)));
    }

    fn shard_of(&self, tag: Tag) -> usize {
        let mask = self.shards.len().next_power_of_two() - 1;
        let shard = tag.0 as usize & mask;
        // A shard that is not there yet is still part of the one that it will split from.
        if shard < self.shards.len() { shard } else { shard & (mask >> 1) }
    }

    fn place(&mut self, entry: (Tag, u32)) {
        let shard = self.shard_of(entry.0);
        self.shards[shard].add(entry);
    }

    #[cold]
    fn split_shard(&mut self) {
        let next = self.shards.len() - (1 << self.shards.len().ilog2());
        let half = self.shards[next].len / 2;
        let whole = mem::replace(&mut self.shards[next], Shard::with_room_for(half));
        self.shards.push(Shard::with_room_for(half));
        whole.entries().for_each(|entry| self.place(entry));
    }
}

impl Shard {
    /// It starts half full, and grows at three quarters, where a search still takes a line or two.
    fn with_room_for(entries: usize) -> Self {
        Self { slots: vec![(VACANT, 0); 8 + 2 * entries].into(), len: 0 }
    }

    fn entries(&self) -> impl Iterator<Item = (Tag, u32)> {
        self.slots.iter().copied().filter(|(tag, _)| *tag != VACANT)
    }

    fn home(&self, tag: Tag) -> usize {
        ((u64::from(tag.0) * self.slots.len() as u64) >> 32) as usize
    }

    fn after(&self, at: usize) -> usize {
        if at + 1 == self.slots.len() { 0 } else { at + 1 }
    }

    fn add(&mut self, entry: (Tag, u32)) {
        if 4 * self.len >= 3 * self.slots.len() {
            let full = mem::replace(self, Self::with_room_for(self.len));
            full.entries().for_each(|entry| self.add(entry));
        }
        let mut at = self.home(entry.0);
        while self.slots[at].0 != VACANT {
            at = self.after(at);
        }
        self.slots[at] = entry;
        self.len += 1;
    }

    /// Leaves no tombstone: the entries after the hole move up, if that does not take them before home.
    fn remove(&mut self, entry: (Tag, u32)) -> bool {
        let mut hole = self.home(entry.0);
        while self.slots[hole] != entry {
            if self.slots[hole].0 == VACANT {
                return false;
            }
            hole = self.after(hole);
        }
        let mut at = self.after(hole);
        while self.slots[at].0 != VACANT {
            let behind = |from: usize| at.wrapping_sub(from).min((at + self.slots.len()) - from);
            if behind(self.home(self.slots[at].0)) >= behind(hole) {
                self.slots[hole] = self.slots[at];
                hole = at;
            }
            at = self.after(at);
        }
        self.slots[hole] = (VACANT, 0);
        self.len -= 1;
        true
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn entries_outlive_every_split_and_removal_and_no_shard_grows_with_the_whole() {
        // Few names crowd a few slots, and wrap round the end.
        for (names, steps) in [(3_u32, 2_000), (40, 20_000), (30_000, 200_000)] {
            let (mut index, mut model) = (Index::new(), BTreeSet::new());
            let mut random = SmallRng::seed_from_u64(1);
            for _ in 0..steps {
                let name = random.random_range(0..names);
                let (tag, number) = (index.tag(&name), random.random_range(0..4));
                if random.random_ratio(1, 3) {
                    model.remove(&(tag, number));
                    index.remove(tag, number);
                } else if model.insert((tag, number)) {
                    index.add(tag, number);
                }
                let mut found: Vec<_> = index.get_all(tag).map(|number| (tag, number)).collect();
                found.sort();
                assert!(found.iter().eq(model.range((tag, 0)..(tag, 4))));
            }
            assert_eq!(index.len(), model.len());
            assert!(model.iter().all(|&(tag, number)| index.get_all(tag).any(|it| it == number)));
            assert!(index.shards.iter().all(|shard| shard.len < 3 * SHARD_ENTRIES));
        }
    }
}
