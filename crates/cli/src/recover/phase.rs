//! Says how far each long phase of a recovery has come.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

/// How often it looks.
const PAUSE: Duration = Duration::from_secs(1);
/// A phase whose words do not change says them again after so long.
const SILENCE_MAX: Duration = Duration::from_secs(4);

/// Does some work, and prints its description at the start, as that changes, and at the end.
pub fn showing<T>(describe: impl Fn() -> String + Sync, work: impl FnOnce() -> T) -> T {
    let (began, describe, mut said) = (Instant::now(), &describe, describe());
    eprintln!("{said}");
    std::thread::scope(|scope| {
        let (_working, ended) = mpsc::channel::<()>();
        scope.spawn(move || {
            let (mut said_at, mut goes_on) = (began, true);
            while goes_on {
                goes_on = ended.recv_timeout(PAUSE) == Err(RecvTimeoutError::Timeout);
                if std::mem::replace(&mut said, describe()) != said
                    || said_at.elapsed() >= SILENCE_MAX
                {
                    eprintln!("{said} ({} s)", began.elapsed().as_secs());
                    said_at = Instant::now();
                }
            }
        });
        work()
    })
}
