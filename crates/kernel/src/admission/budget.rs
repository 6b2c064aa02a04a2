//! How much may wait in a queue before it is [full](super::backpressure).
//!
//! A fixed number would be milliseconds of work for one queue, and minutes for another. So all follow the rule that leaders
//! apply to clients: **a queue is full once a newcomer would wait in it for longer than [`DRAIN_TIME_MS`].** That is when it holds
//! more than it has lately served in that time, so what was just added counts before it has grown old. The better of the last
//! two periods decides, so one large transaction or an election lowers no limit.
//!
//! A lock serves so few that a fixed number of clients can queue there for longer, though nobody is overloaded. To refuse them would
//! leave it idle while they pause. So its queue is timed over [`LOCK_BURST_MS`], and may take that long, until some queue is known to be full.
//!
//! Only a long queue is timed, by the batches' own clock.

use crank_abi::VatId;
use serde::{Deserialize, Serialize};

use crate::api::rules::{
    CREDITS_MIN, DRAIN_TIME_MS, FRAME_CREDITS_MIN, LOCK_CREDITS_FIRST, LOCK_CREDITS_MIN,
};
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::{Fault, KernelId, Time};

/// The limit for a vat's locks outlasts their queue by this long. Under a lasting overload, each new queue would otherwise take seconds.
const LOCKS_REMEMBERED_MS: u64 = 5_000;
const LOCK_BURST_MS: u64 = 1_000;

/// What waits.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Waiters {
    /// This kernel's vats, for their turns.
    Vats,
    /// A vat's messages.
    Messages(VatId),
    /// Transactions, for the locks of a vat. A lock passes on only once for each round trip.
    Locks(VatId),
    /// Frames, for a peer's acknowledgement. That takes as long as its leader needs to log and run its inputs.
    Frames(KernelId),
}

/// How a queue differs from one in which a newcomer waits for all the others, and for nothing else.
pub(crate) struct Shape {
    /// How long it may take, if that is more than usual.
    pub drain_time_ms: u64,
    /// A newcomer waits for one in so many.
    pub lane_length: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Gauge {
    /// So many were served since then. It has no time until the end of its first batch.
    since: Option<Time>,
    served: u64,
    /// What the period before that allows.
    earlier: u64,
    limit: u64,
    /// For how long the queue has been too short to be timed, if it is.
    short_ms: Option<u64>,
    /// Whether one of its periods has ended while some queue was full.
    has_met_overload: bool,
}

pub(crate) struct Budget {
    gauges: Table<Waiters, Gauge>,
}

impl Waiters {
    /// However slow they are served, so many may wait, and so many until that is known. A stall must not shut out a trickle.
    fn least_and_first(self) -> (u64, u64) {
        match self {
            Self::Vats | Self::Messages(_) => (CREDITS_MIN, u64::MAX),
            Self::Locks(_) => (LOCK_CREDITS_MIN, LOCK_CREDITS_FIRST),
            Self::Frames(_) => (FRAME_CREDITS_MIN, u64::MAX),
        }
    }
}

impl Budget {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        Ok(Self { gauges: Table::restore(Section::Budget, saved)? })
    }

    /// How many make a queue full.
    #[inline]
    pub fn limit(&self, waiters: Waiters) -> u64 {
        self.gauges.get(&waiters).map_or(waiters.least_and_first().1, |gauge| gauge.limit)
    }

    /// So many have been served, and have left this backlog.
    #[inline]
    pub fn served(&mut self, waiters: Waiters, count: u64, backlog: u64) {
        let (least, limit) = waiters.least_and_first();
        let gauge = match self.gauges.get(&waiters) {
            None if backlog < least => return,
            None => Some(Gauge {
                since: None,
                served: 0,
                earlier: 0,
                limit,
                short_ms: None,
                has_met_overload: false,
            }),
            Some(&gauge) if backlog < least / 4 => matches!(waiters, Waiters::Locks(_))
                .then_some(Gauge { short_ms: gauge.short_ms.or(Some(0)), ..gauge }),
            Some(&gauge) => Some(Gauge { served: gauge.served + count, short_ms: None, ..gauge }),
        };
        self.gauges.set(&waiters, gauge);
    }

    /// Ends a batch.
    pub fn review(&mut self, now: Time, is_any_full: bool, shape_of: impl Fn(Waiters) -> Shape) {
        let period_ms = |waiters: &Waiters, gauge: &Gauge| match waiters {
            Waiters::Locks(_) if !is_any_full && !gauge.has_met_overload => LOCK_BURST_MS,
            _ => DRAIN_TIME_MS,
        };
        let due = self.gauges.range(..).filter(|(waiters, gauge)| {
            gauge.since.is_none_or(|since| now.0 >= since.0 + period_ms(waiters, gauge))
        });
        for (waiters, mut gauge) in Vec::from_iter(due.map(|(waiters, it)| (*waiters, *it))) {
            gauge.has_met_overload |= is_any_full;
            if let (Some(since), Some(short_ms)) = (gauge.since, &mut gauge.short_ms) {
                *short_ms += now.0 - since.0;
            } else if let Some(since) = gauge.since {
                let Shape { drain_time_ms, lane_length } = shape_of(waiters);
                let allowed = gauge.served * drain_time_ms.max(DRAIN_TIME_MS) / (now.0 - since.0);
                let periods = period_ms(&waiters, &gauge) / DRAIN_TIME_MS;
                let best = (allowed.max(gauge.earlier) * periods).max(waiters.least_and_first().0);
                (gauge.earlier, gauge.limit) = (allowed, best.saturating_mul(lane_length));
            }
            let is_kept = gauge.short_ms.is_none_or(|ms| ms < LOCKS_REMEMBERED_MS);
            self.gauges
                .set(&waiters, is_kept.then_some(Gauge { since: Some(now), served: 0, ..gauge }));
        }
    }
}

impl Part for Budget {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.gauges.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        self.gauges.list(listing);
    }
}

#[test]
fn as_many_may_wait_as_were_lately_served_in_time_and_one_stall_does_not_count() {
    let (mut budget, locks) =
        (Budget::restore(&mut Saved::default()).unwrap(), Waiters::Locks(VatId(1)));
    let mut period = 0..;
    let limits = [0, 100, 0, 0, 1_000, 50, 50].map(|served| {
        budget.served(locks, served, 500);
        let now = Time(period.next().unwrap() * DRAIN_TIME_MS);
        budget.review(now, true, |_| Shape { drain_time_ms: 0, lane_length: 1 });
        budget.limit(locks)
    });
    assert_eq!(limits, [LOCK_CREDITS_FIRST, 100, 100, LOCK_CREDITS_MIN, 1_000, 1_000, 50]);
    budget.served(locks, 1, 0);
    assert_eq!(budget.limit(locks), 50);
    budget.review(Time(60_000), true, |_| unreachable!("a short queue is not timed"));
    assert_eq!(budget.limit(locks), LOCK_CREDITS_FIRST);
}

#[test]
fn a_queue_for_locks_may_take_a_second_until_one_has_been_full() {
    let (mut budget, locks) =
        (Budget::restore(&mut Saved::default()).unwrap(), Waiters::Locks(VatId(1)));
    let mut period = 0..;
    let limits = [false, false, false, true, false].map(|is_any_full| {
        budget.served(locks, 200, 150);
        let now = Time(period.next().unwrap() * LOCK_BURST_MS);
        budget.review(now, is_any_full, |_| Shape { drain_time_ms: 0, lane_length: 1 });
        budget.limit(locks)
    });
    assert_eq!(limits, [LOCK_CREDITS_FIRST, 200, 200, 40, 40]);
}
