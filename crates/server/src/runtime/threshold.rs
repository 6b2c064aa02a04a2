//! Whether the node's rounds take so much time that they need more threads.
//!
//! Each further thread costs wake-ups and system calls, whatever a round carries. So they get one at once when they need it,
//! and lose it after a calm spell.

use std::time::{Duration, Instant};

/// The load is judged this often.
const WINDOW: Duration = Duration::from_millis(32);
const CALM_FOR: Duration = Duration::from_millis(500);

/// Shares of the time: a window above the first passes the threshold, and one below the second is calm.
#[derive(Clone, Copy)]
pub struct Levels {
    busy: f64,
    calm: f64,
}

pub struct Threshold {
    levels: Levels,
    window_began: Instant,
    used: Duration,
    /// While it is passed: the end of the last window that was not calm.
    passed: Option<Instant>,
}

impl Threshold {
    /// Beyond this, a socket or a sync would often wait for a round that its thread does in passing.
    pub const OWN_THREAD: Levels = Levels { busy: 0.4, calm: 0.3 };
    /// Beyond this, events often wait for one thread, so each shard gets its own. Those use about a fifth more for the same work.
    pub const THREAD_FOR_EACH_SHARD: Levels = Levels { busy: 0.6, calm: 0.7 };

    pub fn new(levels: Levels, now: Instant) -> Self {
        Self { levels, window_began: now, used: Duration::ZERO, passed: None }
    }

    pub fn add(&mut self, used: Duration) {
        self.used += used;
    }

    pub fn is_passed(&mut self, now: Instant) -> bool {
        if now - self.window_began >= WINDOW {
            let load = std::mem::take(&mut self.used).div_duration_f64(now - self.window_began);
            self.window_began = now;
            self.passed = match self.passed {
                None => (load > self.levels.busy).then_some(now),
                Some(_) if load > self.levels.calm => Some(now),
                Some(since) => (now - since < CALM_FOR).then_some(since),
            };
        }
        self.passed.is_some()
    }
}

#[test]
fn shards_part_at_once_under_load_and_join_only_after_a_calm_spell() {
    let mut now = Instant::now();
    let mut threshold = Threshold::new(Threshold::THREAD_FOR_EACH_SHARD, now);
    let mut windows_apart = |windows, load| {
        let mut is_apart = || {
            now += WINDOW;
            threshold.add(WINDOW.mul_f64(load));
            threshold.is_passed(now)
        };
        (0..windows).filter(|_| is_apart()).count()
    };
    let loads = [(50, 0.5), (1, 0.65), (50, 0.8), (10, 0.5), (1, 0.8), (50, 0.5)];
    assert_eq!(loads.map(|(windows, load)| windows_apart(windows, load)), [0, 1, 50, 10, 1, 15]);
}
