//! A task's open calls.

use std::ops::{Deref, DerefMut};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

/// A list that is cheap to shorten at either end. Thousands of calls mostly end in the order in which they were made, and
/// most tasks have one, which takes no allocation.
#[derive(Debug, Clone)]
pub(crate) struct Calls<T> {
    items: SmallVec<[T; 1]>,
    /// So many at the start have been removed. They are never more than the rest.
    removed: usize,
}

impl<T: Copy> Calls<T> {
    pub fn push(&mut self, item: T) {
        self.items.push(item);
    }

    pub fn insert(&mut self, place: usize, item: T) {
        self.items.insert(self.removed + place, item);
    }

    #[inline]
    pub fn remove(&mut self, place: usize) -> T {
        let item = self[place];
        if self.len() == 1 {
            self.items.clear();
            self.removed = 0;
        } else {
            self.close_gap(place);
        }
        item
    }

    #[inline(never)]
    fn close_gap(&mut self, place: usize) {
        if place < self.len() / 2 {
            self.copy_within(..place, 1);
            self.removed += 1;
        } else {
            self.items.remove(self.removed + place);
        }
        if self.removed > self.len() {
            self.items.drain(..std::mem::take(&mut self.removed));
        }
    }
}

impl<T> Default for Calls<T> {
    fn default() -> Self {
        Self { items: SmallVec::new(), removed: 0 }
    }
}

impl<T> Extend<T> for Calls<T> {
    fn extend<I: IntoIterator<Item = T>>(&mut self, items: I) {
        self.items.extend(items);
    }
}

impl<T> Deref for Calls<T> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        &self.items[self.removed..]
    }
}

impl<T> DerefMut for Calls<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        &mut self.items[self.removed..]
    }
}

impl<T: Serialize> Serialize for Calls<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (**self).serialize(serializer)
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Calls<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        SmallVec::deserialize(deserializer).map(|items| Self { items, removed: 0 })
    }
}

#[test]
fn calls_keep_their_order_wherever_they_are_added_and_removed() {
    use rand::{RngExt, SeedableRng};

    let mut random = rand::rngs::SmallRng::seed_from_u64(1);
    let (mut calls, mut model) = (Calls::default(), Vec::new());
    for item in 0..20_000 {
        let place = random.random_range(0..=model.len());
        if place == model.len() {
            calls.push(item);
            model.push(item);
        } else if random.random_ratio([3, 1][item / 200 % 2], 5) {
            calls.insert(place, item);
            model.insert(place, item);
        } else {
            assert_eq!(calls.remove(place), model.remove(place));
        }
        assert!(*calls == model && calls.items.len() <= 2 * model.len());
    }
}
