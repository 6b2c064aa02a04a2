//! Notices that this machine was frozen with both of its clocks, as a paused virtual machine is.
//!
//! Only the kernels' times show that: they leap. A call that waited through the freeze looks new, and if its key has no
//! age, it could run again. The server looks such keys up first, but what it learned before the freeze is void. So for as
//! long as it may rely on that, those calls count as being as old as the leap.

use std::time::Duration;

use crank_kernel::{KernelId, Time};
use rustc_hash::FxHashMap;

use crate::Now;
use crate::date::{Arrival, elapsed};

/// The longest that a server relies on a kernel's word that it has forgotten no key. Nor does it for over a quarter of the key window.
pub const KEYS_WORD_LASTS: Duration = Duration::from_secs(600);
/// Less may be the delay of a message.
const LEAP_MIN: Duration = Duration::from_secs(2);

pub struct Leaps {
    /// When the node started.
    began: Now,
    /// A time that each kernel had reached, and when. A word that was held up does not lower it.
    reached: FxHashMap<KernelId, (Duration, Now)>,
    /// The least by which the wall clock has been ahead of each kernel's time.
    leads_ms: FxHashMap<KernelId, u64>,
    /// When the last was noticed, and its length.
    last: Option<(Now, Duration)>,
}

impl Leaps {
    pub fn new(began: Now) -> Self {
        let (reached, leads_ms, last) = Default::default();
        Self { began, reached, leads_ms, last }
    }

    pub fn hear(&mut self, kernel: KernelId, Time(time_ms): Time, now: Now) {
        let time = Duration::from_millis(time_ms);
        let (reached, at) = self.reached.get(&kernel).copied().unwrap_or((time, now));
        self.reached.insert(kernel, (time.max(reached + (now.steady - at.steady)), now));
        // A kernel follows a step of the clocks a moment late. What the wall clock has shown is no leap.
        // The step may have come before this kernel's first word, so that is also held against the clock without its steps.
        let unstepped_ms = self.began.wall.0 + (now.steady - self.began.steady).as_millis() as u64;
        let lead_ms = self.leads_ms.entry(kernel).or_insert(unstepped_ms.saturating_sub(time_ms));
        let shown = Duration::from_millis(now.wall.0.saturating_sub(*lead_ms));
        *lead_ms = now.wall.0.saturating_sub(time_ms).min(*lead_ms);
        let leap = time.saturating_sub(shown.max(reached + elapsed(at, now)));
        // A kernel's first batches have no time.
        if leap >= LEAP_MIN.max(self.before(now, Duration::ZERO)) && reached > leap {
            self.last = Some((now, leap));
        }
    }

    /// The arrival of a call whose key has no age, with any leap that it may have waited through.
    pub fn add_to(&self, arrival: Arrival) -> Arrival {
        Arrival { age: arrival.age + self.before(arrival.at, arrival.age), ..arrival }
    }

    fn before(&self, at: Now, age: Duration) -> Duration {
        let is_recent = |&(noticed, leap): &(Now, Duration)| {
            at.steady <= noticed.steady + age + KEYS_WORD_LASTS.min(leap / 2)
        };
        self.last.filter(is_recent).map_or(Duration::ZERO, |(_, leap)| leap)
    }
}

#[test]
fn a_step_that_the_wall_clock_took_first_is_no_leap_but_a_fast_clock_hides_none() {
    const HOUR_MS: u64 = 3_600_000;
    let leaps_after = |began: u64, hours: [(u64, u64); 3]| {
        let at = |wall| Now { steady: crate::Instant(Duration::ZERO), wall: Time(wall * HOUR_MS) };
        let mut leaps = Leaps::new(at(began));
        for (wall, told) in hours {
            leaps.hear(KernelId(0), Time(told * HOUR_MS), at(wall));
        }
        leaps.last.is_some()
    };
    assert!(!leaps_after(5, [(5, 5), (6, 5), (6, 6)]));
    assert!(!leaps_after(5, [(6, 5), (6, 5), (6, 6)]), "the step came before the first word");
    assert!(leaps_after(5, [(5, 5), (5, 5), (5, 6)]));
    assert!(leaps_after(7, [(7, 5), (7, 5), (7, 6)]));
}
