//! A queue whose reader runs on whichever thread is at hand.
//!
//! Waking a thread costs tens of microseconds, in waiting and in work, and a batch would pay for it at
//! every step: socket to node, log to node, kernel to node. So whoever posts to an idle mailbox reads the
//! mail itself, once. The mailbox's own thread does the rest: what comes while the reader is busy, what
//! is too much to do in passing, and what is due by the clock. Under load that is nearly everything.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::{Condvar, Mutex, MutexGuard};

/// Takes all the mail there is, which may be none, and says when it wants to be called again.
type Reader<M> = Box<dyn FnMut(Vec<M>) -> Instant + Send>;

/// Mail is read in the order that it was posted, by one thread at a time. Senders bound the queue.
pub struct Mailbox<M> {
    state: Mutex<State<M>>,
    bell: Condvar,
}

struct State<M> {
    mail: Vec<M>,
    /// Absent while some thread runs it, and before the start.
    reader: Option<Reader<M>>,
    due: Instant,
    /// When the mailbox's thread will wake unless the bell rings, if it will.
    alarm: Option<Instant>,
}

impl<M: Send + 'static> Mailbox<M> {
    /// A mailbox that keeps its mail until it is started.
    pub fn new() -> Arc<Self> {
        let state = State { mail: Vec::new(), reader: None, due: Instant::now(), alarm: None };
        Arc::new(Self { state: Mutex::new(state), bell: Condvar::new() })
    }

    /// Starts a thread that sees to the mail for as long as the process lives.
    pub fn start(
        self: &Arc<Self>,
        name: &str,
        reader: impl FnMut(Vec<M>) -> Instant + Send + 'static,
    ) -> io::Result<()> {
        self.state.lock().reader = Some(Box::new(reader));
        let mailbox = Arc::clone(self);
        std::thread::Builder::new().name(name.to_owned()).spawn(move || mailbox.attend()).map(drop)
    }

    /// Leaves a letter for the mailbox's thread.
    pub fn post(&self, letter: M) {
        let mut state = self.state.lock();
        state.mail.push(letter);
        if state.reader.is_some() {
            self.bell.notify_one();
        }
    }

    /// Has a letter read on this thread, unless others are ahead of it. It never waits.
    pub fn hand_in(&self, letter: M) {
        let mut state = self.state.lock();
        state.mail.push(letter);
        if state.mail.len() == 1 && read(&mut state) {
            let oversleeps = state.alarm.is_none_or(|alarm| alarm > state.due);
            if oversleeps || !state.mail.is_empty() {
                self.bell.notify_one();
            }
        }
    }

    fn attend(&self) {
        let mut state = self.state.lock();
        loop {
            if state.mail.is_empty() && Instant::now() < state.due {
                let due = state.due;
                state.alarm = Some(due);
                self.bell.wait_until(&mut state, due);
            } else if !read(&mut state) {
                state.alarm = None;
                self.bell.wait(&mut state);
            }
        }
    }
}

/// Runs the reader, unless another thread is doing so.
fn read<M>(state: &mut MutexGuard<'_, State<M>>) -> bool {
    let Some(mut reader) = state.reader.take() else { return false };
    let mail = std::mem::take(&mut state.mail);
    state.due = MutexGuard::unlocked(state, || reader(mail));
    state.reader = Some(reader);
    true
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use super::*;

    /// It only keeps a failing test from hanging.
    const PATIENCE: Duration = Duration::from_secs(60);

    #[test]
    fn every_letter_is_read_in_its_senders_order_with_no_help_from_the_clock() {
        const SENDERS: usize = 4;
        const LETTERS: usize = 20_000;
        let (mailbox, (finish, finished)) = (Mailbox::new(), mpsc::channel());
        let mut next = [0; SENDERS];
        let reader = move |mail: Vec<(usize, usize)>| {
            for (sender, number) in mail {
                assert_eq!(number, next[sender]);
                next[sender] += 1;
            }
            if next == [LETTERS; SENDERS] {
                finish.send(()).unwrap();
            }
            Instant::now() + PATIENCE * 2
        };
        mailbox.start("test", reader).unwrap();
        for sender in 0..SENDERS {
            let mailbox = Arc::clone(&mailbox);
            std::thread::spawn(move || {
                for number in 0..LETTERS {
                    let send = if number % 7 == 0 { Mailbox::post } else { Mailbox::hand_in };
                    send(&mailbox, (sender, number));
                }
            });
        }
        finished.recv_timeout(PATIENCE).unwrap();
    }

    #[test]
    fn a_deadline_that_a_visitor_brings_forward_is_kept() {
        let (mailbox, (call, calls)) = (Mailbox::new(), mpsc::channel());
        let reader = move |mail: Vec<()>| {
            call.send(mail.len()).unwrap();
            Instant::now() + if mail.is_empty() { PATIENCE * 2 } else { Duration::from_millis(5) }
        };
        mailbox.start("test", reader).unwrap();
        assert_eq!(calls.recv_timeout(PATIENCE), Ok(0));
        mailbox.hand_in(());
        assert_eq!(calls.recv_timeout(PATIENCE), Ok(1));
        assert_eq!(calls.recv_timeout(PATIENCE), Ok(0));
    }
}
