//! How many transactions may queue for the locks of a vat, before it is full.
//!
//! A lock passes on once for each round trip, and that may be a millisecond or a tenth of a second. So as many may wait as
//! have lately got their locks in a second. Only a vat with a queue is timed, by the batches' own clock.

use std::collections::BTreeMap;

use crank_abi::VatId;
use serde::{Deserialize, Serialize};

use crate::Time;

/// How long a full queue takes to drain.
const DRAIN_MS: u64 = 1_000;
/// The pace is measured over this long.
const PERIOD_MS: u64 = 250;
/// So many may wait until it has been, and so many however slow it is.
const FIRST_LIMIT: u64 = 256;
const LIMIT_MIN: u64 = 32;

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Paces(BTreeMap<VatId, Pace>);

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Pace {
    since: Time,
    served: u64,
    /// What the last period allows.
    limit: u64,
}

impl Paces {
    pub fn limit(&self, vat: VatId) -> u64 {
        self.0.get(&vat).map_or(FIRST_LIMIT, |it| it.limit)
    }

    /// One has got its lock, and has left so many waiting.
    pub fn count(&mut self, vat: VatId, waiting: u64, now: Time) {
        if waiting < LIMIT_MIN / 4 {
            return self.forget(vat);
        }
        let pace = self.0.entry(vat).or_insert(Pace { since: now, served: 0, limit: FIRST_LIMIT });
        pace.served += 1;
        let period_ms = now.0.saturating_sub(pace.since.0);
        if period_ms >= PERIOD_MS {
            let limit = (pace.served * DRAIN_MS / period_ms).max(LIMIT_MIN);
            *pace = Pace { since: now, served: 0, limit };
        }
    }

    pub fn forget(&mut self, vat: VatId) {
        self.0.remove(&vat);
    }
}

#[test]
fn as_many_may_wait_as_a_second_serves_until_the_queue_has_gone() {
    let (mut paces, vat) = (Paces::default(), VatId(1));
    for (from_ms, gap_ms, limit) in [(0, 10, 100), (1_000, 100, LIMIT_MIN), (3_000, 1, 1_000)] {
        (from_ms..from_ms + 1_000).step_by(gap_ms).for_each(|ms| paces.count(vat, 50, Time(ms)));
        assert_eq!(paces.limit(vat), limit);
    }
    paces.count(vat, 0, Time(4_000));
    assert_eq!(paces, Paces::default());
}
