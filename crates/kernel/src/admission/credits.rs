//! How much may wait for a vat before the requests that need it are refused.
//!
//! A fixed number would be milliseconds of work for one vat, and minutes for another. So the rule is the one that leaders
//! apply to clients: a newcomer is refused if what would be served before it takes longer than [`DRAIN_TIME_MS`] to drain.
//! A vat serves its senders in turn, so that is one message of each lane. A flood from few senders is refused too, once the
//! vat is [`LANE_LENGTH_MAX`] times as far behind.
//!
//! Only a vat with a long queue is timed, by the batches' own clock.

use crank_abi::VatId;
use serde::{Deserialize, Serialize};

use crate::api::rules::{DRAIN_TIME_MS, LANE_LENGTH_MAX, VAT_CREDITS_MIN};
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
    gauges: Table<VatId, Gauge>,
}

impl Credits {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        Ok(Self { gauges: Table::restore(Section::Credits, saved)? })
    }

    /// The backlog at which a vat is busy, as far as its pace goes.
    #[inline]
    pub fn limit(&self, vat: VatId) -> u64 {
        self.gauges.get(&vat).map_or(u64::MAX, |gauge| gauge.limit)
    }

    /// A delivery has left a vat with this backlog.
    #[inline]
    pub fn delivered(&mut self, vat: VatId, backlog: u64) {
        let gauge = match self.gauges.get(&vat) {
            None if backlog < VAT_CREDITS_MIN => return,
            None => Some(Gauge { since: None, delivered: 0, limit: u64::MAX }),
            Some(_) if backlog < VAT_CREDITS_MIN / 4 => None,
            Some(&gauge) => Some(Gauge { delivered: gauge.delivered + 1, ..gauge }),
        };
        self.gauges.set(&vat, gauge);
    }

    /// Ends a batch. `lane_length` gives the average backlog of a vat's lanes.
    pub fn review(&mut self, now: Time, lane_length: impl Fn(VatId) -> u64) {
        let is_due = |it: &Gauge| it.since.is_none_or(|since| now.0 >= since.0 + DRAIN_TIME_MS);
        let due = self.gauges.range(..).filter(|(_, gauge)| is_due(gauge));
        for (vat, gauge) in due.map(|(vat, gauge)| (*vat, *gauge)).collect::<Vec<_>>() {
            let limit = gauge.since.map_or(u64::MAX, |since| {
                let credits = gauge.delivered * DRAIN_TIME_MS / (now.0 - since.0);
                credits
                    .max(VAT_CREDITS_MIN)
                    .saturating_mul(lane_length(vat).clamp(1, LANE_LENGTH_MAX))
            });
            self.gauges.insert(vat, Gauge { since: Some(now), delivered: 0, limit });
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
