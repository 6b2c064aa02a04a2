//! Taking turns at an entry, so that processes that want the same module compile it once.
//!
//! The turn is a lock on the file, which ends if its holder dies. A holder that is only paused must not stop the
//! others. So it touches the file as it works, and they wait only while it does.

use std::fs::{File, TryLockError};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

const POLL: Duration = Duration::from_millis(20);
const HEARTBEAT: Duration = Duration::from_millis(200);

/// Waits for the lock on a file, which lasts until that is closed. Returns false if it cannot be had.
pub fn wait_for_turn(file: &File, patience: Duration) -> bool {
    let touched = || file.metadata().and_then(|it| it.modified()).ok();
    let (mut last, mut since) = (touched(), Instant::now());
    while since.elapsed() < patience {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => thread::sleep(POLL),
            other => return other.is_ok(),
        }
        if touched() != last {
            (last, since) = (touched(), Instant::now());
        }
    }
    false
}

/// Does `work`, and meanwhile shows those who wait for the file that this process is running.
pub fn with_heartbeat<T>(file: &File, work: impl FnOnce() -> T) -> T {
    thread::scope(|scope| {
        let (_at_work, ended) = mpsc::channel::<()>();
        // Without the thread, the others only compile for themselves.
        _ = thread::Builder::new().spawn_scoped(scope, move || {
            while ended.recv_timeout(HEARTBEAT) == Err(RecvTimeoutError::Timeout) {
                touch(file);
            }
        });
        work()
    })
}

/// Marks a file as used just now.
pub fn touch(file: &File) {
    _ = file.set_modified(SystemTime::now());
}
