//! The one source of randomness.

use std::ops::RangeInclusive;
use std::time::Duration;

/// A stream of draws that follows from a seed.
///
/// Each part of the simulator has a [`fork`](Self::fork) of its own, so that turning one fault off
/// leaves the cluster's shape and the clients' calls as they were.
#[derive(Debug)]
pub struct Chance(fastrand::Rng);

impl Chance {
    /// The stream that a seed stands for.
    pub fn new(seed: u64) -> Self {
        Self(fastrand::Rng::with_seed(seed))
    }

    /// An independent stream.
    pub fn fork(&mut self) -> Self {
        Self(self.0.fork())
    }

    /// True once in so many times.
    pub fn one_in(&mut self, times: u64) -> bool {
        self.0.u64(..times) == 0
    }

    /// True with this probability.
    pub fn odds(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.0.f64() < probability
    }

    /// Any number in the range, each as likely.
    pub fn between(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.u64(range)
    }

    /// Any number in the range, each order of magnitude as likely. Bugs live at both ends of a
    /// wide range, and a uniform draw would never see the small one.
    pub fn scale(&mut self, range: RangeInclusive<u64>) -> u64 {
        let (low, high) = (*range.start(), *range.end());
        let bits = self.0.u32(low.max(1).ilog2()..=high.max(1).ilog2());
        self.between(low.max(1 << bits)..=high.min((2 << bits) - 1))
    }

    /// A time between the two, each order of magnitude as likely.
    pub fn time(&mut self, least: Duration, most: Duration) -> Duration {
        Duration::from_micros(self.scale(least.as_micros() as u64..=most.as_micros() as u64))
    }

    /// A time of no more than this.
    pub fn within(&mut self, most: Duration) -> Duration {
        Duration::from_micros(self.between(0..=most.as_micros() as u64))
    }

    /// How long something takes that usually takes about so long. Now and then it is far longer.
    pub fn about(&mut self, usual: Duration) -> Duration {
        let spread = if self.one_in(50) { usual * 10 } else { usual };
        usual / 2 + self.within(spread)
    }

    /// A place in a list of this length, which must not be zero.
    pub fn index(&mut self, length: usize) -> usize {
        self.0.u64(..length as u64) as usize
    }

    /// One of the items, of which there must be some.
    pub fn pick<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.index(items.len())].clone()
    }

    /// The items in any order.
    pub fn shuffled<T>(&mut self, items: impl IntoIterator<Item = T>) -> Vec<T> {
        let mut items: Vec<T> = items.into_iter().collect();
        self.0.shuffle(&mut items);
        items
    }
}
