//! Waits, counted by how long they were.

use std::time::Duration;

/// How many waits fell into each of a few fixed buckets. Every node has the same buckets, so
/// histograms add up across a cluster, which percentiles do not.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Histogram {
    /// One for each of [`BOUNDS_US`](Self::BOUNDS_US), and one for all that is longer.
    pub counts: [u64; Self::BUCKETS],
    /// All the waits together.
    pub sum: Duration,
}

impl Histogram {
    /// The longest wait in each bucket. They are closest around 50 ms, where objectives tend to lie.
    pub const BOUNDS_US: [u64; 18] = [
        100, 250, 500, 1_000, 2_000, 3_500, 5_000, 10_000, 15_000, 25_000, 35_000, 50_000, 100_000,
        250_000, 500_000, 1_000_000, 2_500_000, 10_000_000,
    ];
    /// How many counts there are.
    pub const BUCKETS: usize = Self::BOUNDS_US.len() + 1;

    /// Which count a wait belongs to.
    pub fn bucket_of(wait: Duration) -> usize {
        let wait_ns = u64::try_from(wait.as_nanos()).unwrap_or(u64::MAX);
        Self::BOUNDS_US.partition_point(|&bound_us| bound_us * 1000 < wait_ns)
    }

    /// Counts so many waits of this length.
    pub fn count(&mut self, wait: Duration, times: u32) {
        self.counts[Self::bucket_of(wait)] += u64::from(times);
        self.sum = self.sum.saturating_add(wait.saturating_mul(times));
    }

    /// Counts all that another has counted.
    pub fn add(&mut self, other: &Self) {
        self.counts.iter_mut().zip(other.counts).for_each(|(ours, theirs)| *ours += theirs);
        self.sum = self.sum.saturating_add(other.sum);
    }
}

#[test]
fn a_bound_belongs_to_its_own_bucket() {
    let bound = Duration::from_micros(100);
    let waits = [Duration::ZERO, bound, bound + Duration::from_nanos(1), Duration::MAX];
    assert_eq!(waits.map(Histogram::bucket_of), [0, 0, 1, Histogram::BUCKETS - 1]);
}
