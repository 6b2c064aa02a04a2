//! Keeps a leader from releasing what its standbys are too far from having.
//!
//! The *lag* of a batch is the time from the first batch that most standbys have not saved, to that batch. One is released only
//! while its lag is below the bound. So if the voters' site is lost, all that was confirmed and is gone dates from that span.

use std::collections::VecDeque;
use std::time::Duration;

use crank_kernel::BatchIndex;

use crate::context::Context;
use crate::replica::Replica;
use crate::{Instant, NodeId};

/// Batches that are closer together than this part of the bound are timed as one, which limits the memory that they take.
const GRAINS: u32 = 64;

/// One leader's measure of it.
#[derive(Default)]
pub struct Lag {
    /// Most standbys have saved every batch up to this one.
    saved: BatchIndex,
    /// The later batches, in runs: the last of each, and when its first was cut.
    unsaved: VecDeque<(BatchIndex, Instant)>,
    /// The last batch that may be released.
    limit: Option<BatchIndex>,
}

impl Lag {
    /// Whether it holds back the batch after this one.
    pub fn holds_after(&self, released: BatchIndex) -> bool {
        self.limit.is_some_and(|limit| limit <= released)
    }

    /// `first` and `last` are the leader's own batches. It cannot tell the age of earlier ones.
    fn measure(
        &mut self,
        (first, last): (BatchIndex, BatchIndex),
        saved: BatchIndex,
        bound: Duration,
        now: Instant,
    ) {
        let grain = bound / GRAINS;
        match self.unsaved.back_mut() {
            Some((end, _)) if *end >= last => {}
            Some((end, began)) if now - *began <= grain => *end = last,
            _ => self.unsaved.push_back((last, now)),
        }
        self.saved = self.saved.max(saved);
        while self.unsaved.pop_front_if(|(end, _)| *end <= self.saved).is_some() {}
        let oldest = self.unsaved.front().filter(|_| self.saved >= first).map(|&(_, began)| began);
        let is_within =
            |&&(_, began): &&(_, Instant)| oldest.is_some_and(|it| began - it + grain < bound);
        let within = self.unsaved.iter().take_while(is_within).last();
        self.limit = Some(within.map_or(self.saved, |&(end, _)| end));
    }
}

impl Replica {
    /// Whether this is a leader, and has had no report from one of its standbys for long.
    pub fn misses_standby(&self, cx: &Context, node: NodeId) -> bool {
        let members = &self.members;
        let is_standby = members.standbys.nodes.contains(&node) && !members.is_switching();
        is_standby && self.role.lead().is_some_and(|lead| !lead.has(cx, node, |_| true))
    }

    /// That standby asks who leads, by way of another node. So it is there, and another voter may reach it.
    pub fn hear_of_standby(&mut self, cx: &Context, node: NodeId) {
        self.attendance.hear_of(cx, &[node]);
    }

    /// The last batch that this leader's standbys let it release, if their lag is bounded.
    pub(in crate::replica) fn lag_limit(&mut self, cx: &Context) -> Option<BatchIndex> {
        let lead = self.role.lead_mut()?;
        let Some((nodes, bound_ms)) = self.members.bounded_standbys() else {
            lead.lag = Lag::default();
            return None;
        };
        // One that is not fit may lack the checkpoint that its log goes on from.
        let saved_by = |&node| match node == cx.config.me || lead.quorum.follower(node).said.fit {
            true => self.consensus.saved_by(node),
            false => BatchIndex(0),
        };
        let mut saved: smallvec::SmallVec<[_; 5]> = nodes.iter().map(saved_by).collect();
        saved.sort_unstable();
        let (own, bound) =
            ((lead.first, self.consensus.last().index), Duration::from_millis(bound_ms.into()));
        let saved = saved[saved.len() - self.members.standbys_needed()];
        lead.lag.measure(own, saved, bound, cx.now.steady);
        lead.lag.limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Batch N is cut at N times ten milliseconds. Gives the limit after each, while the standbys have saved so much.
    fn limits(bound_ms: u64, saved: &[u64]) -> Vec<u64> {
        let (mut lag, bound) = (Lag::default(), Duration::from_millis(bound_ms));
        let limit = |(last, &saved)| {
            let now = Instant(Duration::from_millis(10 * last));
            lag.measure((BatchIndex(2), BatchIndex(last)), BatchIndex(saved), bound, now);
            lag.limit.unwrap().0
        };
        (2..).zip(saved).map(limit).collect()
    }

    #[test]
    fn at_a_bound_of_zero_only_what_they_have_saved_is_released() {
        assert_eq!(limits(0, &[0, 2, 2, 4, 3, 7]), [0, 2, 2, 4, 4, 7]);
    }

    #[test]
    fn otherwise_so_are_the_batches_within_the_bound_of_the_first_that_they_lack() {
        assert_eq!(limits(25, &[2, 2, 2, 2, 2, 2, 4]), [2, 3, 4, 5, 5, 5, 7]);
    }

    #[test]
    fn a_new_leader_waits_until_they_have_its_first_batch() {
        assert_eq!(limits(1_000, &[1, 1, 2]), [1, 1, 4]);
    }
}
