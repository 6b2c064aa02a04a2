//! How many clients' requests a leader puts into a batch.
//!
//! A request that is in the log must be run, by every replica and on every kernel that it reaches.
//! If a leader logs requests faster than that, each hop takes longer until nothing is answered in
//! time. So each released batch sets the credits of the next ones, by how long it waited for the
//! kernels. The excess stays outside the log, where it is cheap to refuse.
//!
//! Nothing here depends on the network, the disk or other kernels, so a kernel that is far away or
//! down takes no credits from requests that do not need it.

use std::time::Duration;

/// How long a saved batch may wait for a majority to run it. A settlement waits three such times.
const TARGET: Duration = Duration::from_millis(150);
/// Whatever else keeps a kernel busy, its clients get this many.
const CREDITS_MIN: usize = 8;
const CREDITS_MAX: usize = 320;

pub struct Credits {
    requests: usize,
}

impl Default for Credits {
    fn default() -> Self {
        Self { requests: CREDITS_MAX }
    }
}

impl Credits {
    /// The most requests that the next batch may take.
    pub fn get(&self) -> usize {
        self.requests
    }

    /// Learns from a batch with so many requests, which was released so long after it was saved.
    pub fn released(&mut self, requests: usize, waited: Duration) {
        let in_time = requests.max(1) as u128 * TARGET.as_micros() / waited.as_micros().max(1);
        // One slow batch may have met a pause of the machine, and says little about the next.
        let least = CREDITS_MIN.max(self.requests / 4);
        self.requests = in_time.clamp(least as u128, CREDITS_MAX as u128) as usize;
    }
}

#[test]
fn credits_settle_at_what_the_kernels_run_in_time_and_return_at_once() {
    let mut credits = Credits::default();
    let mut run = |request_us: u64| {
        credits.released(credits.get(), Duration::from_micros(request_us * credits.get() as u64));
        credits.get()
    };
    assert_eq!([100, 5_000, 5_000, 5_000].map(&mut run), [CREDITS_MAX, 80, 30, 30]);
    assert_eq!([1_000_000, 1_000_000, 100].map(&mut run), [CREDITS_MIN, CREDITS_MIN, CREDITS_MAX]);
}
