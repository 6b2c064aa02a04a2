//! A table of millions of facts about steps or requests.

use rayon::prelude::*;

/// About how many items share a bucket.
const BUCKET_ITEMS: usize = 8;

/// It is sorted on all cores, which a hash map could not be, and a look-up takes two cache misses.
///
/// Invariant: each key's items lie together and in order, in the bucket that its low bits name. Those must be as good as random.
pub struct ByKey<T> {
    items: Vec<(u64, T)>,
    /// Where each bucket begins, and where the last ends.
    starts: Vec<usize>,
}

impl<T: Ord + Send> ByKey<T> {
    pub fn new(items: Vec<(u64, T)>) -> Self {
        Self::merging(items, |_, _| false)
    }

    /// Drops each item that `merge` has added to the one before it, of the same key.
    pub fn merging(mut items: Vec<(u64, T)>, merge: impl Fn(&mut T, &T) -> bool) -> Self {
        items.par_sort_unstable_by(|one, other| {
            (one.0.rotate_left(32), &one.1).cmp(&(other.0.rotate_left(32), &other.1))
        });
        items.dedup_by(|next, kept| next.0 == kept.0 && merge(&mut kept.1, &next.1));
        let mut starts = vec![0; items.len() / BUCKET_ITEMS + 2];
        let buckets = starts.len() - 1;
        items.iter().for_each(|it| starts[bucket(it.0, buckets) + 1] += 1);
        (0..buckets).for_each(|it| starts[it + 1] += starts[it]);
        Self { items, starts }
    }

    pub fn of(&self, key: u64) -> &[(u64, T)] {
        let bucket = bucket(key, self.starts.len() - 1);
        let near = &self.items[self.starts[bucket]..self.starts[bucket + 1]];
        let rest = &near[near.partition_point(|it| it.0.rotate_left(32) < key.rotate_left(32))..];
        &rest[..rest.partition_point(|it| it.0 == key)]
    }

    /// A key's greatest item.
    pub fn last(&self, key: u64) -> Option<&T> {
        self.of(key).last().map(|it| &it.1)
    }

    pub fn all(&self) -> &[(u64, T)] {
        &self.items
    }

    pub fn into_all(self) -> Vec<(u64, T)> {
        self.items
    }
}

impl<T> Default for ByKey<T> {
    fn default() -> Self {
        Self { items: Vec::new(), starts: vec![0; 2] }
    }
}

fn bucket(key: u64, buckets: usize) -> usize {
    ((u64::from(key as u32) * buckets as u64) >> 32) as usize
}
