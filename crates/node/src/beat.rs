//! When a node's leaders cut batches, and how much goes into each.
//!
//! A batch costs every replica a log write, a packet and several wake-ups, whatever is in it. When all of a node's
//! leaders cut at the same instants, one write and one packet to each peer serve them all. Those instants are the
//! *beat*. Its period follows two things that the node measures:
//!
//! - **How long a majority takes to save a batch.** The period is half of that, so waiting for the beat adds a
//!   quarter to a commit on average, on any network.
//! - **How many inputs are being saved at once.** With one at a time there is nothing to share, so there is no
//!   beat and nothing waits.
//!
//! While threads [contend](crate::speed) for cores the shortest period is doubled, since waiting for a core then takes longer
//! than waiting for the beat.
//!
//! A kernel that has work left over does not wait for the beat. All of these are the leader's choices and are logged
//! with the batch, so none bears on replay.

use std::time::Duration;

use crank_kernel::Outputs;

use crate::{Instant, Limits};

/// The period is worked out again this often.
const WINDOW: Duration = Duration::from_millis(32);
/// Periods are multiples of this, and beats fall on multiples of the period. So the shards of a node mostly agree.
const STEP_US: u64 = 500;
/// The longest period, as a multiple of [`Limits::beat`]. Longer ones would save next to nothing.
const PERIOD_FACTOR_MAX: u32 = 4;
/// A batch passes through about five rounds, so with this many it is delayed by a third of a period on average.
const ROUNDS_A_BEAT: u32 = 8;
/// Inputs that are being saved at once, in hundredths: the beat begins above the first, and is whole from the second.
const QUIET: u64 = 120;
const BUSY: u64 = 220;

/// What a request is assumed to cost in the end: about ten ordinary deliveries.
const REQUEST_FUEL: u64 = 250_000;
/// A batch with many inputs gets up to this many times the usual budget, so that it can finish them.
const LONG_BATCH_FACTOR: u64 = 4;
/// Beside a flood, a batch gets at least this part of the usual budget. Less would be mostly overhead.
const SHORT_BATCH_DIVISOR: u64 = 16;
/// About what a kernel can spend.
const FUEL_PER_US: u64 = 4_000;
/// Batches are of the usual length again once none has served both a flood and others for this long.
const FLOOD_LASTS: Duration = Duration::from_millis(500);

/// One for all of a node's leaders.
#[derive(Default)]
pub struct Beat {
    period: Duration,
    /// The last beat, and the earliest time of the next.
    last: Instant,
    next: Instant,
    is_contended: bool,
    /// How many have taken the last beat.
    takers: u32,
    /// How long an input took to be saved, on average over the last few windows that had any.
    saving: Duration,
    /// When this window began, the inputs that were saved in it, and how long they took together.
    since: Instant,
    inputs: u32,
    waited: Duration,
}

/// What a leader's last batches say of the work that its kernel has left.
#[derive(Default)]
pub struct Backlog {
    /// What a batch spends on everything but floods, on average.
    others_fuel: u64,
    /// Until then, a flood counts as holding up others.
    flood_until: Instant,
}

impl Beat {
    /// Learns from a batch that a majority has saved.
    pub fn saved(&mut self, inputs: u32, took: Duration) {
        self.inputs += inputs;
        self.waited += took.min(WINDOW) * inputs;
    }

    /// Takes this beat, for a batch or a round of reads. Otherwise says when the next one is.
    pub fn take(&mut self, limits: &Limits, now: Instant) -> Result<(), Instant> {
        if now >= self.next {
            self.measure(limits, now);
            let (time, period) = (now.0.as_nanos(), self.period.as_nanos());
            let left = time.checked_rem(period).map_or(0, |past| period - past);
            (self.last, self.next) = (now, now + Duration::from_nanos(left as u64));
            self.takers = 0;
        }
        self.takers += u32::from(now == self.last);
        if now == self.last { Ok(()) } else { Err(self.next) }
    }

    pub fn set_contended(&mut self, is_contended: bool) {
        self.is_contended = is_contended;
    }

    pub fn period(&self) -> Duration {
        self.period
    }

    /// How long the node's thread may leave events waiting, so that one wake-up serves several. One leader's events
    /// are so few that a rest would itself be a further wake-up.
    pub fn rest(&self, now: Instant) -> Duration {
        let is_shared = self.takers > 1 && self.deadline(now).is_some();
        if is_shared { self.period / ROUNDS_A_BEAT } else { Duration::ZERO }
    }

    /// The next beat, unless an input that came now would wait for none.
    pub fn deadline(&self, now: Instant) -> Option<Instant> {
        Some(self.next).filter(|&next| next > now)
    }

    /// The budget of a batch with so many requests and messages.
    ///
    /// A flood spends whatever budget there is, and everyone else waits for whole batches at each hop. So while
    /// others are present, batches are only as long as they need, or as keeps the kernel busy while they are saved.
    pub fn fuel(&self, limits: &Limits, backlog: &Backlog, inputs: u64, now: Instant) -> u64 {
        let usual = limits.batch_fuel;
        if now >= backlog.flood_until {
            let most = usual.saturating_mul(LONG_BATCH_FACTOR);
            return inputs.saturating_mul(REQUEST_FUEL).clamp(usual, most);
        }
        let to_keep_busy = self.saving.as_micros() as u64 * FUEL_PER_US / limits.batches_in_flight;
        let wanted = backlog.others_fuel.saturating_mul(2).max(to_keep_busy);
        wanted.clamp(usual.div_ceil(SHORT_BATCH_DIVISOR), usual)
    }

    fn measure(&mut self, limits: &Limits, now: Instant) {
        let elapsed = now - self.since;
        if elapsed < WINDOW {
            return;
        }
        if let Some(latest) = self.waited.checked_div(self.inputs) {
            self.saving = (self.saving * 3 + latest) / 4;
        }
        let at_once = (self.waited.as_micros() * 100 / elapsed.as_micros()) as u64;
        let least = if self.is_contended { limits.beat * 2 } else { limits.beat };
        let whole = (self.saving / 2).clamp(least, limits.beat * PERIOD_FACTOR_MAX);
        let period_us =
            whole.as_micros() as u64 * (at_once.clamp(QUIET, BUSY) - QUIET) / (BUSY - QUIET);
        self.period = Duration::from_micros(period_us / STEP_US * STEP_US);
        (self.since, self.inputs, self.waited) = (now, 0, Duration::ZERO);
    }
}

impl Backlog {
    /// Learns from a batch that was run.
    pub fn ran(&mut self, outputs: &Outputs, now: Instant) {
        let others_fuel = outputs.fuel_used - outputs.flood_fuel;
        if outputs.flood_fuel > 0 && others_fuel > 0 {
            self.flood_until = now + FLOOD_LASTS;
        }
        self.others_fuel = self.others_fuel - self.others_fuel.div_ceil(16) + others_fuel / 16;
    }
}

#[cfg(test)]
mod tests {
    use crank_kernel::{BatchIndex, Hash, Pressure};

    use super::*;

    fn at(us: u64) -> Instant {
        Instant(Duration::from_micros(us))
    }

    /// Sends an input every `gap_us` for a second, each saved in `saving_us`. Gives the last ones' longest wait, in us.
    fn longest_wait(beat: &mut Beat, gap_us: u64, saving_us: u64) -> u64 {
        let (start, mut longest) = (beat.next.0.as_micros() as u64 + gap_us, Duration::ZERO);
        for us in (start..start + 1_000_000).step_by(gap_us as usize) {
            if let Err(next) = beat.take(&Limits::default(), at(us))
                && us > start + 900_000
            {
                longest = longest.max(next - at(us));
            }
            beat.saved(1, Duration::from_micros(saving_us));
        }
        longest.as_micros() as u64
    }

    #[test]
    fn one_input_at_a_time_never_waits_even_after_a_busy_spell() {
        let mut beat = Beat::default();
        assert!(longest_wait(&mut beat, 100, 1_000) > 0);
        for saving_us in [300, 1_000, 20_000] {
            assert_eq!(longest_wait(&mut beat, saving_us, saving_us), 0);
        }
    }

    #[test]
    fn under_load_the_period_is_half_of_the_time_to_save_within_its_limits() {
        for (saving_us, period_us) in [(500, 2_000), (10_200, 5_000), (80_000, 8_000)] {
            let longest = longest_wait(&mut Beat::default(), 50, saving_us);
            assert!((period_us - 100..period_us).contains(&longest), "{saving_us}: {longest}");
        }
    }

    #[test]
    fn every_leader_that_asks_at_the_instant_of_a_beat_may_cut() {
        let (mut beat, limits) = (Beat::default(), Limits::default());
        longest_wait(&mut beat, 50, 1_000);
        let now = beat.next;
        assert_eq!([(); 3].map(|()| beat.take(&limits, now)), [Ok(()); 3]);
        assert_eq!(beat.take(&limits, now + Duration::from_micros(1)), Err(now + limits.beat));
    }

    fn fuel(
        beat: &Beat,
        backlog: &mut Backlog,
        at_ms: u64,
        flood_fuel: u64,
        others_fuel: u64,
    ) -> u64 {
        let outputs = Outputs {
            decisions: Vec::new(),
            transcript: Default::default(),
            batch: BatchIndex(1),
            hash: Hash::default(),
            notices: Vec::new(),
            packets: Vec::new(),
            events: Vec::new(),
            emitted: Default::default(),
            admitted: Default::default(),
            rolled_back: Vec::new(),
            fetches: Vec::new(),
            deliveries: 1,
            fuel_used: flood_fuel + others_fuel,
            flood_fuel,
            pressure: Pressure { runnable: true, vats_in_line: 1, ..Pressure::default() },
        };
        (0..100).for_each(|_| backlog.ran(&outputs, at(at_ms * 1_000)));
        beat.fuel(&Limits::default(), backlog, 1, at(at_ms * 1_000))
    }

    #[test]
    fn batches_are_short_only_while_a_flood_holds_up_a_little_other_work() {
        let (mut beat, backlog) = (Beat::default(), &mut Backlog::default());
        let full = Limits::default().batch_fuel;
        assert_eq!(fuel(&beat, backlog, 0, 0, full), full, "a busy kernel without a flood");
        assert_eq!(fuel(&beat, backlog, 1, full, 0), full, "a flood by itself");
        assert_eq!(fuel(&beat, backlog, 2, full, 1_000), full / SHORT_BATCH_DIVISOR);
        assert_eq!(fuel(&beat, backlog, 3, full, full), full, "others that need much");
        assert_eq!(fuel(&beat, backlog, 1_000, full, 0), full, "the others have gone");
        longest_wait(&mut beat, 1_000, 50_000);
        assert_eq!(fuel(&beat, backlog, 1_001, full, 1_000), full, "a slow disk");
    }

    #[test]
    fn a_batch_gets_the_fuel_to_finish_its_inputs_up_to_a_limit() {
        let (beat, backlog, limits) = (Beat::default(), Backlog::default(), Limits::default());
        let budgets = [1, 64, 10_000].map(|inputs| beat.fuel(&limits, &backlog, inputs, at(0)));
        assert_eq!(budgets, [1, 2, 4].map(|times| times * limits.batch_fuel));
    }
}
