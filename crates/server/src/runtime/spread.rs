//! Whether a node's shards share one thread, or have one each.
//!
//! A round costs a wake-up and a system call for each peer, whatever it carries. Shards that share a thread share those, so they
//! are apart only while one thread would be too busy.

use std::time::{Duration, Instant};

/// The load is judged this often.
const WINDOW: Duration = Duration::from_millis(32);
/// They part when the thread uses this share of a core in a window, since events then often wait for it.
const BUSY: f64 = 0.6;
/// They join again when all threads together have used less than this, for so long. One thread does the same work for about a fifth less.
const CALM: f64 = 0.7;
const CALM_FOR: Duration = Duration::from_millis(500);

pub struct Spread {
    window_began: Instant,
    /// While they are apart: the end of the last window that was not calm.
    apart: Option<Instant>,
}

impl Spread {
    pub fn new(now: Instant) -> Self {
        Self { window_began: now, apart: None }
    }

    /// Whether they are to be apart. `take_busy` gives the CPU time of all threads since it was last called.
    pub fn is_apart(&mut self, now: Instant, take_busy: impl FnOnce() -> Duration) -> bool {
        if now - self.window_began >= WINDOW {
            let load = take_busy().div_duration_f64(now - self.window_began);
            self.window_began = now;
            self.apart = match self.apart {
                None => (load > BUSY).then_some(now),
                Some(_) if load > CALM => Some(now),
                Some(since) => (now - since < CALM_FOR).then_some(since),
            };
        }
        self.apart.is_some()
    }
}

#[test]
fn shards_part_at_once_under_load_and_join_only_after_a_calm_spell() {
    let mut now = Instant::now();
    let mut spread = Spread::new(now);
    let mut windows_apart = |windows, load| {
        let mut is_apart = || {
            now += WINDOW;
            spread.is_apart(now, || WINDOW.mul_f64(load))
        };
        (0..windows).filter(|_| is_apart()).count()
    };
    let loads = [(50, 0.5), (1, 0.65), (50, 0.8), (10, 0.5), (1, 0.8), (50, 0.5)];
    assert_eq!(loads.map(|(windows, load)| windows_apart(windows, load)), [0, 1, 50, 10, 1, 15]);
}
