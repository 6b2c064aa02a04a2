//! How a leader's undecided calls are spread over actors, or over methods.
//!
//! Calls pile up for those that are slow, however many those are. A full queue must not keep out the calls to the others.

use rustc_hash::FxHashMap;

use super::leader::hog::Sender;

/// Of what is left of a reserve, one actor or method may have this part. So one that turns out to be slow leaves room.
const RESERVE_PARTS: u64 = 16;

/// The weight that waits for each. None has 0.
#[derive(Default)]
pub struct Census {
    weights: FxHashMap<Sender, u64>,
    sum: u64,
    sum_of_squares: u64,
}

impl Census {
    /// Adds a call, or with a negative weight removes one.
    pub fn count(&mut self, whose: Sender, weight: i64) {
        let before = self.weights.remove(&whose).unwrap_or(0);
        let after = before.strict_add_signed(weight);
        self.weights.extend((after > 0).then_some((whose, after)));
        self.sum = self.sum - before + after;
        self.sum_of_squares = self.sum_of_squares - before * before + after * after;
    }

    pub fn weight(&self) -> u64 {
        self.sum
    }

    /// Whether one more call may take a place in a reserve that has so many left. With it, its actor or method must have
    /// at most half as much waiting as that of the average call. If all have little, the kernel is simply overloaded.
    pub fn is_crowded_out(&self, whose: Sender, left: usize) -> bool {
        let own = self.weights.get(&whose).copied().unwrap_or(0);
        own * RESERVE_PARTS < left as u64 && 2 * (own + 1) * self.sum <= self.sum_of_squares
    }
}
