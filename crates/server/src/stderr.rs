//! A node's standard error, which never makes it wait.
//!
//! A log collector that hangs leaves its pipe full, and a write to that pipe blocks. So lines go to a
//! bounded queue, and one thread writes them. Lines that do not fit are dropped and counted.

use std::io::{self, Write};
use std::sync::OnceLock;

use parking_lot::{Condvar, Mutex};

use crate::timeouts::stderr::FLUSH_TIMEOUT;

/// Several thousand lines.
const QUEUED_BYTES_MAX: usize = 1 << 20;

static QUEUE: OnceLock<Queue> = OnceLock::new();

/// Standard error. Once [`Stderr::start_queue`] has been called, each write is queued or dropped whole.
pub struct Stderr;

impl Stderr {
    /// From now on no write blocks. The process must call [`Stderr::drain`] before it ends.
    pub fn start_queue() -> io::Result<()> {
        let write = || {
            loop {
                if let dropped @ 1.. = QUEUE.wait().write_next(&mut io::stderr()) {
                    tracing::warn!("{dropped} log lines were dropped because nothing read them");
                }
            }
        };
        std::thread::Builder::new().name("stderr".to_owned()).spawn(write)?;
        QUEUE.get_or_init(Queue::default);
        Ok(())
    }

    /// Writes a line that is not part of the log's format.
    pub fn line(text: impl std::fmt::Display) {
        let _ = Self.write_all(format!("{text}\n").as_bytes());
    }

    /// Waits a short while for all that is queued to be written.
    pub fn drain() {
        if let Some(queue) = QUEUE.get() {
            let is_busy = |state: &mut State| state.is_writing || !state.lines.is_empty();
            queue.changed.wait_while_for(&mut queue.state.lock(), is_busy, FLUSH_TIMEOUT);
        }
    }
}

impl Write for Stderr {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let Some(queue) = QUEUE.get() else { return io::stderr().write(line) };
        queue.push(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[derive(Default)]
struct Queue {
    state: Mutex<State>,
    changed: Condvar,
}

/// Invariant: lines are dropped only while some are queued, so the writer always learns of it.
#[derive(Default)]
struct State {
    lines: Vec<u8>,
    dropped: u64,
    is_writing: bool,
}

impl Queue {
    fn push(&self, line: &[u8]) {
        let mut state = self.state.lock();
        if state.lines.len() < QUEUED_BYTES_MAX {
            state.lines.extend_from_slice(line);
        } else {
            state.dropped += 1;
        }
        self.changed.notify_all();
    }

    /// Waits for lines and writes them. Returns how many were dropped after those.
    fn write_next(&self, sink: &mut impl Write) -> u64 {
        let mut state = self.state.lock();
        self.changed.wait_while(&mut state, |state| state.lines.is_empty());
        let taken = std::mem::replace(&mut *state, State { is_writing: true, ..State::default() });
        drop(state);
        // A log that cannot be written, on a full disk for one, must not take the node down.
        let _ = sink.write_all(&taken.lines);
        self.state.lock().is_writing = false;
        self.changed.notify_all();
        taken.dropped
    }
}

#[test]
fn a_full_queue_drops_whole_lines_and_counts_them_once() {
    let (queue, line, mut written) = (Queue::default(), [b'a'; 1024], Vec::new());
    (0..QUEUED_BYTES_MAX / line.len() + 3).for_each(|_| queue.push(&line));
    assert_eq!((queue.write_next(&mut written), written.len()), (3, QUEUED_BYTES_MAX));
    queue.push(b"next");
    assert_eq!(queue.write_next(&mut written), 0);
    assert_eq!(&written[QUEUED_BYTES_MAX..], b"next");
}
