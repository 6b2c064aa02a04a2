//! A table of millions of facts about requests.

use crank_kernel::RequestTag;
use rayon::prelude::*;

/// About how many items share a bucket.
const BUCKET_ITEMS: usize = 8;

/// It is sorted on all cores, which a hash map could not be, and a look-up takes two cache misses.
///
/// Invariant: each request's items lie together and in order, in the bucket that the start of its key's digest names.
pub struct ByRequest<T> {
    items: Vec<(RequestTag, T)>,
    /// Where each bucket begins, and where the last ends.
    starts: Vec<usize>,
}

impl<T: Ord + Send> ByRequest<T> {
    pub fn new(items: Vec<(RequestTag, T)>) -> Self {
        Self::merging(items, |_, _| false)
    }

    /// Drops each item that `merge` has added to the one before it, of the same request.
    pub fn merging(mut items: Vec<(RequestTag, T)>, merge: impl Fn(&mut T, &T) -> bool) -> Self {
        let key = |tag: RequestTag| u64::from_be_bytes(tag.0).rotate_left(32);
        items
            .par_sort_unstable_by(|one, other| (key(one.0), &one.1).cmp(&(key(other.0), &other.1)));
        items.dedup_by(|next, kept| next.0 == kept.0 && merge(&mut kept.1, &next.1));
        let mut starts = vec![0; items.len() / BUCKET_ITEMS + 2];
        let buckets = starts.len() - 1;
        items.iter().for_each(|it| starts[bucket(it.0, buckets) + 1] += 1);
        (0..buckets).for_each(|it| starts[it + 1] += starts[it]);
        Self { items, starts }
    }

    pub fn of(&self, request: RequestTag) -> &[(RequestTag, T)] {
        let bucket = bucket(request, self.starts.len() - 1);
        let near = &self.items[self.starts[bucket]..self.starts[bucket + 1]];
        let rest = &near[near.iter().take_while(|it| it.0 != request).count()..];
        &rest[..rest.iter().take_while(|it| it.0 == request).count()]
    }

    pub fn all(&self) -> &[(RequestTag, T)] {
        &self.items
    }

    pub fn into_all(self) -> Vec<(RequestTag, T)> {
        self.items
    }
}

impl<T> Default for ByRequest<T> {
    fn default() -> Self {
        Self { items: Vec::new(), starts: vec![0; 2] }
    }
}

fn bucket(request: RequestTag, buckets: usize) -> usize {
    ((u64::from(request.digest_start()) * buckets as u64) >> 32) as usize
}
