//! Frees the log's old files, on a thread of its own so that no write waits for it.
//!
//! It is woken by writes and not by a clock, so an idle node does nothing.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::thread::{self, JoinHandle};

use super::guarded::Engine;
use super::{LogError, engine};

/// The engine moves a long log out of an old file only in the tenth purge that finds it there.
const PURGES_TO_MOVE_ALL: usize = 10;

/// A purge moves whatever keeps the oldest files from being freed, and a busy replica is about to cut those entries
/// anyway. So none is begun until the files are so many times as large as the entries that are still wanted. That holds
/// whatever the number of replicas, the size of their checkpoints, or the lag of their archives.
const FILES_TO_LIVE_RATIO: u64 = 3;

/// A debug assertion of the engine, which writes during an earlier purge make untrue. When it fails, the purge has done all its
/// work and holds no lock. Cargo could turn it off only together with the others, which guard the index of entries.
const TOO_MANY_SPARE_FILES: &str = "assertion failed: recycled_len <= remains_capacity";

pub(super) struct Purger {
    engine: Arc<Engine>,
    thread: Option<(SyncSender<()>, JoinHandle<()>)>,
    failure: Arc<OnceLock<String>>,
    /// The next purge is not to wait for long logs to be cut. So it is after a start, since the engine's
    /// count of purges does not outlive the process.
    is_pressed: Arc<AtomicBool>,
    /// The last purge could not move an entry.
    is_stuck: Arc<AtomicBool>,
    /// Held during a purge.
    turn: Arc<Mutex<()>>,
    every_bytes: u64,
    written_bytes: u64,
}

impl Purger {
    pub fn start(engine: Arc<Engine>, every_bytes: u64) -> io::Result<Self> {
        let (waker, wakes) = sync_channel(1);
        let failure = Arc::new(OnceLock::new());
        let turn = Arc::new(Mutex::new(()));
        let (report, my_turn) = (failure.clone(), turn.clone());
        let (is_pressed, is_stuck) =
            (Arc::new(AtomicBool::new(true)), Arc::<AtomicBool>::default());
        let (pressed, stuck) = (is_pressed.clone(), is_stuck.clone());
        let own = Arc::clone(&engine);
        let thread = thread::Builder::new().name("log-purger".into()).spawn(move || {
            for () in wakes {
                let purges = if pressed.swap(false, Relaxed) { PURGES_TO_MOVE_ALL } else { 1 };
                for _ in 0..purges {
                    let _turn = my_turn.lock();
                    match engine::guard(|| engine.purge_expired_files()) {
                        Ok(Ok(long_logs)) if long_logs.is_empty() => break,
                        Ok(Ok(_)) => {}
                        Ok(Err(error)) => {
                            tracing::warn!(%error, "cannot free old log files");
                            stuck.store(!matches!(error.into(), LogError::Full), Relaxed);
                            break;
                        }
                        Err(LogError::Failed(why)) if why == TOO_MANY_SPARE_FILES => {}
                        Err(failure) => {
                            report.get_or_init(|| failure.to_string());
                            return std::mem::forget(engine);
                        }
                    }
                }
            }
        })?;
        let thread = Some((waker, thread));
        Ok(Self {
            engine: own,
            thread,
            failure,
            is_pressed,
            is_stuck,
            turn,
            every_bytes,
            written_bytes: 0,
        })
    }

    /// Frees all that can be freed, even if that means moving entries which are about to be cut.
    pub fn press(&mut self) {
        self.is_pressed.store(true, Relaxed);
        self.wake();
    }

    /// Whether a purge has met an entry that it cannot read, since the last call.
    pub fn take_is_stuck(&self) -> bool {
        self.is_stuck.swap(false, Relaxed)
    }

    /// Takes note of a write.
    pub fn count(&mut self, bytes: u64, live_bytes: impl FnOnce() -> u64) {
        self.written_bytes += bytes;
        if self.written_bytes >= self.every_bytes {
            self.written_bytes = 0;
            if self.engine.get_used_size() as u64 >= FILES_TO_LIVE_RATIO * live_bytes() {
                self.wake();
            }
        }
    }

    fn wake(&mut self) {
        self.written_bytes = 0;
        if let Some((waker, _)) = &self.thread {
            // If the channel is full, a purge is already due.
            let _ = waker.try_send(());
        }
    }

    /// Waits for any purge to end, and holds off the next. The engine panics if entries are replaced
    /// while it is moving them. That takes a change of leader, so ordinary writes never wait.
    pub fn pause(&self) -> MutexGuard<'_, ()> {
        self.turn.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Why it stopped, if one of its syncs failed.
    pub fn failure(&self) -> Option<String> {
        self.failure.get().cloned()
    }
}

impl Drop for Purger {
    fn drop(&mut self) {
        if let Some((waker, thread)) = self.thread.take() {
            drop(waker);
            let _ = thread.join();
        }
    }
}
