//! How many clients' requests a leader lets be in batches that are not yet released.
//!
//! A request that is in the log must be run, by every replica and on every kernel that it reaches.
//! If a leader logs requests faster than that, each hop takes longer until nothing is answered in
//! time. So each released batch gives its credits back, and adjusts their number by how long work waits for the
//! kernels. The excess stays in the [waiting room](super::waiting_room), where it is cheap to refuse.
//!
//! Nothing here depends on the network, the disk or other kernels, so a kernel that is far away or
//! down takes no credits from requests that do not need it.

use std::collections::VecDeque;
use std::time::Duration;

use crank_kernel::{BatchIndex, Outputs, Pressure};

use crate::Limits;

/// How long work may wait for a majority's kernels. A settlement waits three such times. Half as long made batches so small
/// that a tenth less was done.
const TARGET: Duration = Duration::from_millis(40);
/// The same while the excess is for a few actors. Their neighbours have not caused it, and should hardly notice.
const TARGET_BESIDE_HOT_ACTORS: Duration = Duration::from_millis(10);
/// While a kernel finishes its batches, whatever else keeps it busy, its clients get this many. With fewer, a batch is mostly overhead.
const CREDITS_MIN: usize = 64;
/// On a machine so starved that every batch waits this long, even those would not be answered in time. The floor then gives way,
/// but leaves them one credit for so much of a batch's fuel, or a flood of messages would shut them out.
const STARVED: Duration = Duration::from_millis(200);
const FUEL_A_CREDIT: u64 = 500_000;
/// What a leader begins with. It gets more only while it uses half, so a surge cannot find thousands saved up.
const CREDITS_IDLE: usize = 128;
const CREDITS_MAX: usize = 4096;
/// More than most requests take.
const DELIVERIES_A_REQUEST: usize = 8;

pub struct Credits {
    total: f64,
    most: usize,
    /// [`CREDITS_MIN`], unless the machine is starved.
    floor: usize,
    /// What the last batch has spent.
    fuel: u64,
    /// What each batch that is not yet released has taken, and the sum.
    lent: VecDeque<(BatchIndex, usize)>,
    used: usize,
    /// How many batches it takes to reach a newcomer, by what the last one left undone.
    batches_to_wait: f64,
    /// If the last batch left work undone: how many requests one like it can surely see through.
    behind: Option<usize>,
    /// Of the last releases, newest first.
    waits: [Duration; 3],
}

impl Credits {
    /// Half of all that may be undecided stays outside the log, where it shows who has sent it.
    pub fn new(limits: &Limits) -> Self {
        let most = (limits.queued_requests / 2).clamp(1, CREDITS_MAX);
        let (lent, used, behind, waits) = Default::default();
        Self {
            total: CREDITS_IDLE as f64,
            most,
            floor: CREDITS_MIN,
            fuel: 0,
            lent,
            used,
            batches_to_wait: 1.0,
            behind,
            waits,
        }
    }

    fn total(&self) -> usize {
        self.most.min(self.total as usize)
    }

    pub fn used(&self) -> usize {
        self.used
    }

    /// How many a batch could take from so many flows, if all credits were free.
    ///
    /// Fair turns hide one actor's backlog from the others, but calls to that actor would make it grow without end. So while
    /// work is left over, a batch takes one request of each flow, and only as many more as it can see through.
    pub fn for_flows(&self, flows: usize) -> usize {
        self.total().min(self.behind.map_or(usize::MAX, |more| flows + more - 1))
    }

    pub fn free(&self) -> usize {
        self.total().saturating_sub(self.used)
    }

    pub fn lend(&mut self, batch: BatchIndex, requests: usize) {
        self.lent.push_back((batch, requests));
        self.used += requests;
    }

    /// Learns from a batch that was run.
    pub fn ran(&mut self, outputs: &Outputs) {
        self.fuel = outputs.fuel_used;
        // Requests that wait while no vat is in line are for one that rests or is paused.
        let Pressure { vats_in_line, queued_requests, .. } = outputs.pressure;
        let left = if vats_in_line == 0 { 0 } else { vats_in_line.max(queued_requests) };
        self.batches_to_wait = 1.0 + left as f64 / outputs.deliveries.max(1) as f64;
        self.behind = (left > 0).then_some(1 + outputs.deliveries as usize / DELIVERIES_A_REQUEST);
    }

    /// The batches up to this one are released, which waited so long for the kernels.
    pub fn released(&mut self, through: BatchIndex, waited: Duration, has_hot_actors: bool) {
        let target = if has_hot_actors { TARGET_BESIDE_HOT_ACTORS } else { TARGET };
        let done = std::iter::from_fn(|| self.lent.pop_front_if(|(batch, _)| *batch <= through));
        if let Some(requests) = done.map(|(_, requests)| requests).reduce(|sum, more| sum + more) {
            self.adjust(requests, waited.mul_f64(self.batches_to_wait), target);
            self.used -= requests;
        }
    }

    /// One slow batch may have met a costly crank, so credits fall only if most were slow. They rise only if none was, and
    /// more gently, since a request's later hops are yet to be felt. Either way a whole step takes one round of all credits.
    fn adjust(&mut self, requests: usize, waited: Duration, target: Duration) {
        self.waits.rotate_right(1);
        self.waits[0] = waited;
        let mut sorted = self.waits;
        sorted.sort_unstable();
        let [_, median, longest] = sorted.map(|wait| target.div_duration_f64(wait) - 1.0);
        let change = if median < 0.0 { median / 2.0 } else { (longest / 4.0).clamp(0.0, 1.0) };
        let wanted = self.total + change * (requests as f64).clamp(self.total / 16.0, self.total);
        let floor = match sorted {
            [shortest, ..] if shortest > STARVED => self.floor / 2,
            [.., longest] if longest < STARVED / 2 => self.floor + self.floor.div_ceil(4),
            _ => self.floor,
        };
        self.floor = floor.max((self.fuel / FUEL_A_CREDIT) as usize).clamp(1, CREDITS_MIN);
        let least = self.behind.map_or(self.floor, |behind| behind.min(self.floor));
        self.total = match self.used.saturating_mul(2).clamp(CREDITS_IDLE, CREDITS_MAX) as f64 {
            // What is not used goes slowly, since load comes in bursts.
            most if most < self.total => wanted.min(self.total - self.total / 64.0),
            most => wanted.min(most),
        }
        .max(least as f64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The credits after so many full batches, in which each request takes so long.
    fn run(credits: &mut Credits, batches: usize, request_us: u64) -> usize {
        for _ in 0..batches {
            let requests = credits.free();
            credits.lend(BatchIndex(1), requests);
            credits.released(
                BatchIndex(1),
                Duration::from_micros(request_us * requests as u64),
                false,
            );
        }
        credits.total()
    }

    #[test]
    fn credits_settle_at_what_the_kernels_run_in_time_and_return_soon() {
        let credits = &mut Credits::new(&Limits::default());
        for request_us in [100, 400] {
            let in_time = TARGET.as_micros() as usize / request_us as usize;
            let settled = run(credits, 40, request_us);
            assert!(settled.abs_diff(in_time) <= in_time / 5, "{settled} against {in_time}");
        }
        assert_eq!(run(credits, 30, 2_000), CREDITS_MIN);
        assert_eq!(run(credits, 12, 1), CREDITS_MAX);
        assert_eq!(run(credits, 30, 1_000_000), 1);
        assert_eq!(run(credits, 16, 1), CREDITS_MAX);
    }

    #[test]
    fn a_kernel_that_is_behind_takes_one_call_of_each_flow_and_few_more() {
        let credits = Credits { behind: Some(3), ..Credits::new(&Limits::default()) };
        assert_eq!([1, 10, 1_000].map(|flows| credits.for_flows(flows)), [3, 12, CREDITS_IDLE]);
    }

    #[test]
    fn one_slow_batch_takes_no_credits() {
        let credits = &mut Credits::new(&Limits::default());
        run(credits, 10, 1);
        assert_eq!(run(credits, 1, 1_000_000), CREDITS_MAX);
    }
}
