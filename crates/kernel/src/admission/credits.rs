//! How much may wait in a queue before it is [full](super::backpressure).
//!
//! A fixed number would be milliseconds of work for one vat, and minutes for another. So the rule is the one that leaders
//! apply to clients: a newcomer is refused if what would be served before it takes longer than [`DRAIN_TIME_MS`] to drain.
//! A kernel serves its vats in turn, so that is one turn of each vat. A vat serves its senders in turn, so that is one message
//! of each lane. A flood from few senders fills a vat too, once it is [`LANE_LENGTH_MAX`] times as far behind.
//!
//! Only a long queue is timed, by the batches' own clock.

use serde::{Deserialize, Serialize};

use super::backpressure::Queue;
use crate::api::rules::{CREDITS_MIN, DRAIN_TIME_MS, LANE_LENGTH_MAX};
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::{Fault, Time};

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Gauge {
    /// So many messages were delivered since then. It has no time until the end of its first batch.
    since: Option<Time>,
    delivered: u64,
    /// What the last period allows.
    limit: u64,
}

pub(crate) struct Credits {
    gauges: Table<Queue, Gauge>,
}

impl Credits {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        Ok(Self { gauges: Table::restore(Section::Credits, saved)? })
    }

    /// The backlog at which a queue is full, as far as its pace goes.
    #[inline]
    pub fn limit(&self, queue: Queue) -> u64 {
        self.gauges.get(&queue).map_or(u64::MAX, |gauge| gauge.limit)
    }

    /// So many deliveries have left a queue with this backlog.
    #[inline]
    pub fn delivered(&mut self, queue: Queue, count: u64, backlog: u64) {
        let gauge = match self.gauges.get(&queue) {
            None if backlog < CREDITS_MIN => return,
            None => Some(Gauge { since: None, delivered: 0, limit: u64::MAX }),
            Some(_) if backlog < CREDITS_MIN / 4 => None,
            Some(&gauge) => Some(Gauge { delivered: gauge.delivered + count, ..gauge }),
        };
        self.gauges.set(&queue, gauge);
    }

    /// Ends a batch. `lane_length` gives the average backlog of a queue's lanes.
    pub fn review(&mut self, now: Time, lane_length: impl Fn(Queue) -> u64) {
        let is_due = |it: &Gauge| it.since.is_none_or(|since| now.0 >= since.0 + DRAIN_TIME_MS);
        let due = self.gauges.range(..).filter(|(_, gauge)| is_due(gauge));
        for (queue, gauge) in due.map(|(queue, gauge)| (*queue, *gauge)).collect::<Vec<_>>() {
            let limit = gauge.since.map_or(u64::MAX, |since| {
                let credits = gauge.delivered * DRAIN_TIME_MS / (now.0 - since.0);
                credits
                    .max(CREDITS_MIN)
                    .saturating_mul(lane_length(queue).clamp(1, LANE_LENGTH_MAX))
            });
            self.gauges.insert(queue, Gauge { since: Some(now), delivered: 0, limit });
        }
    }
}

impl Part for Credits {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.gauges.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        self.gauges.list(listing);
    }
}
