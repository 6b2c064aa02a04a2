//! The doors whose inputs are in a batch, and neither saved nor refused yet.
//!
//! Nearly all hear of theirs with that very batch, and in its order. So they wait in a row, which the processor reads ahead in,
//! and only those that are left over go into a table.

use std::collections::VecDeque;

use crank_kernel::{Attempt, BatchIndex};
use rustc_hash::FxHashMap;

use super::intake::Waiter;

#[derive(Default)]
pub struct Attempts {
    /// In order. The positions of one batch have no gaps.
    row: VecDeque<(Attempt, Option<Waiter>)>,
    in_row: usize,
    left_over: FxHashMap<Attempt, Waiter>,
}

impl Attempts {
    pub fn len(&self) -> usize {
        self.in_row + self.left_over.len()
    }

    /// Adds the next input of a batch, or the first of a later one.
    pub fn push(&mut self, attempt: Attempt, waiter: Waiter) {
        self.row.push_back((attempt, Some(waiter)));
        self.in_row += 1;
    }

    /// Takes out one of which the oldest batch that has not [ended](Self::end_batch) gives notice.
    pub fn remove(&mut self, attempt: Attempt) -> Option<Waiter> {
        let first = self.row.front().map_or(0, |(first, _)| first.position);
        let place = self.row.get_mut(attempt.position.wrapping_sub(first) as usize);
        match place.filter(|(it, _)| *it == attempt) {
            Some((_, waiter)) => waiter.take().inspect(|_| self.in_row -= 1),
            None => self.left_over.remove(&attempt),
        }
    }

    /// The batches up to this one have given all their notices.
    pub fn end_batch(&mut self, batch: BatchIndex) {
        while let Some((attempt, waiter)) = self.row.front().filter(|(it, _)| it.batch <= batch) {
            if let Some(waiter) = waiter {
                self.left_over.insert(*attempt, *waiter);
                self.in_row -= 1;
            }
            self.row.pop_front();
        }
    }

    /// Those that are left over come first, in an order that is as good as a shuffle.
    pub fn waiters(&self) -> impl Iterator<Item = &Waiter> + Clone {
        self.left_over.values().chain(self.row.iter().flat_map(|(_, waiter)| waiter))
    }

    /// Forgets some of those that are left over. The budget bounds the others.
    pub fn retain(&mut self, keeps: impl Fn(&Waiter) -> bool) {
        self.left_over.retain(|_, waiter| keeps(waiter));
    }
}
