//! Frees the log's old files, on a thread of its own so that no write waits for it.
//!
//! It is woken by writes and not by a clock, so an idle node does nothing.

use std::io;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::thread::{self, JoinHandle};

use raft_engine::Engine;

use super::engine;

pub(super) struct Purger {
    thread: Option<(SyncSender<()>, JoinHandle<()>)>,
    failure: Arc<OnceLock<String>>,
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
        let thread = thread::Builder::new().name("log-purger".into()).spawn(move || {
            for () in wakes {
                let _turn = my_turn.lock();
                match engine::guard(|| engine.purge_expired_files()) {
                    Ok(Ok(_)) => {}
                    // No room, or an entry that cannot be read: the files stay until it is cut.
                    Ok(Err(error)) => tracing::warn!(%error, "cannot free old log files"),
                    Err(failure) => {
                        report.get_or_init(|| failure.to_string());
                        return std::mem::forget(engine);
                    }
                }
            }
        })?;
        Ok(Self { thread: Some((waker, thread)), failure, turn, every_bytes, written_bytes: 0 })
    }

    /// Takes note of a write.
    pub fn count(&mut self, bytes: u64) {
        self.written_bytes += bytes;
        if self.written_bytes >= self.every_bytes {
            self.wake();
        }
    }

    pub fn wake(&mut self) {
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
