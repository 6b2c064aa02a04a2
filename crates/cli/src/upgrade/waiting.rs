//! Polling that says what it waits for.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};

const POLL_PAUSE: Duration = Duration::from_millis(100);
const PROGRESS_PAUSE: Duration = Duration::from_secs(5);

/// Fails once there is no more point in waiting, as when another step in this process has failed.
pub type Watchdog<'a> = &'a (dyn Fn() -> Result<()> + Sync);

/// What came of one look.
pub enum Poll<T> {
    Ready(T),
    /// What is still lacking.
    Waiting(String),
}

/// Looks until it is ready. The limit counts from when the reason for waiting last changed to a new one.
pub fn wait<T>(
    limit: Duration,
    watchdog: Watchdog<'_>,
    mut look: impl FnMut() -> Result<Poll<T>>,
) -> Result<T> {
    let (mut said, mut changed, mut reasons) = (Instant::now(), Instant::now(), Vec::new());
    loop {
        watchdog()?;
        let why = match look()? {
            Poll::Ready(found) => return Ok(found),
            Poll::Waiting(why) => why,
        };
        if said.elapsed() >= PROGRESS_PAUSE && !why.is_empty() {
            eprintln!("waiting: {why}");
            said = Instant::now();
        }
        if !reasons.contains(&why) {
            changed = Instant::now();
            reasons.push(why);
        } else if changed.elapsed() > limit {
            bail!("waited {} s (--timeout-ms), and still {why}", limit.as_secs());
        }
        std::thread::sleep(POLL_PAUSE);
    }
}
