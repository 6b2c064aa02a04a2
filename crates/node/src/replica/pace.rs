//! How much goes into the next batch of a kernel that has more work than it can do.
//!
//! The kernel takes fair turns among what it has been given. Two things it cannot do for itself:
//!
//! - **Finish before starting.** Every new request wins a turn, so a crowd of them starves the work that
//!   earlier ones began, and nothing ends. While work is left over, a batch takes only as many requests as
//!   its fuel could see through. The rest wait outside the log, where refusing them costs next to nothing.
//! - **Keep batches short beside a flood.** A flood spends whatever budget there is, and everyone else waits
//!   for several whole batches at each hop. So while others are present, batches are just long enough
//!   to keep the kernel busy.
//!
//! Both are the leader's choices and are logged with the batch, so neither bears on replay.

use std::time::Duration;

use crank_kernel::{BatchIndex, Outputs};

use crate::{Instant, Limits};

/// What a request is assumed to cost in the end: about ten ordinary deliveries.
const REQUEST_FUEL: u64 = 250_000;
/// However small the budget, a batch may take this many requests.
const REQUESTS_MIN: u64 = 4;
/// Beside a flood, a batch gets at least this part of the usual budget. Less would be mostly overhead.
const SHORT_BATCH_DIVISOR: u64 = 16;
/// And the batches in flight together get this much for each microsecond that saving one takes, which is about
/// what a kernel can spend. So they still keep it busy on a slow disk or a crowded machine, where a vat that is
/// merely popular would otherwise never catch up.
const FUEL_PER_US: u64 = 4_000;
/// And this many times what the others use.
const HEADROOM: u64 = 2;
/// Averages reach back about this many samples.
const MEMORY: u64 = 16;
/// Batches are of the usual length again once none has served both a flood and others for this long.
const COMPANY_LASTS: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Pace {
    /// Whether the last batch left work over.
    behind: bool,
    /// What a batch spends on everything but floods, on average.
    others_fuel: u64,
    /// Until when a flood counts as having company.
    company_until: Instant,
    /// How long a majority takes to save a batch, on average, and the batch that is being timed.
    saving_us: u64,
    timed: Option<(BatchIndex, Instant)>,
}

impl Pace {
    /// Learns from a batch that was run.
    pub fn ran(&mut self, outputs: &Outputs, now: Instant) {
        let others_fuel = outputs.fuel_used - outputs.flood_fuel;
        if outputs.flood_fuel > 0 && others_fuel > 0 {
            self.company_until = now + COMPANY_LASTS;
        }
        average(&mut self.others_fuel, others_fuel);
        self.behind = outputs.pressure.runnable;
    }

    pub fn proposed(&mut self, batch: BatchIndex, now: Instant) {
        self.timed.get_or_insert((batch, now));
    }

    pub fn committed(&mut self, through: BatchIndex, now: Instant) {
        if let Some((_, proposed)) = self.timed.take_if(|(batch, _)| *batch <= through) {
            average(&mut self.saving_us, (now - proposed).as_micros() as u64);
        }
    }

    /// The next batch's budget.
    pub fn fuel(&self, limits: &Limits, now: Instant) -> u64 {
        if now >= self.company_until {
            return limits.batch_fuel;
        }
        let least = limits.batch_fuel.div_ceil(SHORT_BATCH_DIVISOR);
        let to_keep_busy = self.saving_us.saturating_mul(FUEL_PER_US) / limits.batches_in_flight;
        self.others_fuel.saturating_mul(HEADROOM).max(to_keep_busy).clamp(least, limits.batch_fuel)
    }

    /// The most requests that the next batch may take.
    pub fn requests(&self, limits: &Limits) -> usize {
        let affordable = (limits.batch_fuel / REQUEST_FUEL).max(REQUESTS_MIN) as usize;
        // A kernel that keeps up may be getting cheap requests, of one delivery each.
        if self.behind { affordable } else { affordable.saturating_mul(10) }
    }
}

fn average(average: &mut u64, sample: u64) {
    *average = *average - average.div_ceil(MEMORY) + sample / MEMORY;
}

#[cfg(test)]
mod tests {
    use crank_kernel::{Hash, Pressure};

    use super::*;

    fn run(pace: &mut Pace, at_ms: u64, flood_fuel: u64, others_fuel: u64) -> u64 {
        let now = Instant(Duration::from_millis(at_ms));
        let outputs = Outputs {
            transcript: Default::default(),
            batch: BatchIndex(1),
            hash: Hash::default(),
            notices: Vec::new(),
            packets: Vec::new(),
            events: Vec::new(),
            fetches: Vec::new(),
            deliveries: 1,
            fuel_used: flood_fuel + others_fuel,
            flood_fuel,
            pressure: Pressure { runnable: true, ..Pressure::default() },
        };
        (0..100).for_each(|_| pace.ran(&outputs, now));
        pace.fuel(&Limits::default(), now)
    }

    #[test]
    fn batches_are_short_only_while_a_flood_has_light_company() {
        let (mut pace, full) = (Pace::default(), Limits::default().batch_fuel);
        assert_eq!(run(&mut pace, 0, 0, full), full, "a busy kernel without a flood");
        assert_eq!(run(&mut pace, 1, full, 0), full, "a flood by itself");
        assert_eq!(run(&mut pace, 2, full, 1_000), full / SHORT_BATCH_DIVISOR);
        assert_eq!(run(&mut pace, 3, full, full), full, "others that need much");
        assert_eq!(run(&mut pace, 1_000, full, 0), full, "the others have gone");

        for batch in (1..100).map(BatchIndex) {
            pace.proposed(batch, Instant::default());
            pace.committed(batch, Instant(Duration::from_millis(50)));
        }
        assert_eq!(run(&mut pace, 1_001, full, 1_000), full, "a slow disk");
    }
}
