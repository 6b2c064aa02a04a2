//! The one-way messages that a run has sent, as far as its later calls [must follow them](crate::crank::txn::sends).

use std::collections::BTreeSet;

use crank_abi::{Address, home_id};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Names a sender and a receiver, whichever their parts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Pair(u64);

/// Each message goes by its place in the write set.
///
/// Invariant: `waiting` is `sent` without `delivered`.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Sends {
    sent: Vec<(Pair, usize)>,
    /// In the order of their delivery.
    delivered: Vec<(Pair, usize)>,
    waiting: BTreeSet<(Pair, usize)>,
}

impl Pair {
    /// Nothing for an actor and itself. What it sends there is meant for later, and its calls are like those of a function.
    pub fn of(from: Address<'_>, to: Address<'_>) -> Option<Self> {
        let [from, to] = [from, to].map(|it| [it.actor_type, home_id(it.id)]);
        let hash = |seed, name: &&str| xxh3_64_with_seed(name.as_bytes(), seed);
        (from != to).then(|| Self(from.iter().chain(&to).fold(0, hash)))
    }
}

impl Sends {
    #[inline(always)]
    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn add(&mut self, pair: Pair, place: usize) {
        self.sent.push((pair, place));
        self.waiting.insert((pair, place));
    }

    /// The oldest between two actors that has not been delivered.
    pub fn next(&self, pair: Pair) -> Option<usize> {
        self.waiting.range((pair, 0)..).next().filter(|it| it.0 == pair).map(|it| it.1)
    }

    /// The same, which counts as delivered from now on.
    pub fn deliver_next(&mut self, pair: Pair) -> Option<usize> {
        let next = (pair, self.next(pair)?);
        self.waiting.remove(&next);
        self.delivered.push(next);
        Some(next.1)
    }

    #[inline(always)]
    pub fn delivered_count(&self) -> usize {
        self.delivered.len()
    }

    pub fn delivered(&self) -> Vec<usize> {
        self.delivered.iter().map(|it| it.1).collect()
    }

    /// Goes back to when the write set had so many messages, of which so many were delivered.
    #[inline]
    pub fn roll_back_to(&mut self, messages: usize, delivered: usize) {
        if self.sent.is_empty() {
            return;
        }
        self.waiting.extend(self.delivered.drain(delivered.min(self.delivered.len())..));
        while let Some(gone) = self.sent.pop_if(|it| it.1 >= messages) {
            self.waiting.remove(&gone);
        }
    }
}
