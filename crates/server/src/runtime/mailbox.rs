//! A queue for one thread, which a sender may fill without waking that thread.
//!
//! A wake-up costs both threads more than most mail does. So mail that can wait for the receiver's next round
//! is only left for it.

use std::collections::VecDeque;
use std::thread::{self, Thread};
#[cfg(test)]
use std::time::Duration;

use parking_lot::Mutex;

/// Has no bound of its own.
pub struct Mailbox<T>(Mutex<State<T>>);

struct State<T> {
    mail: VecDeque<T>,
    /// Whether the receiver should take its mail now.
    is_urgent: bool,
    /// Whether the receiver will wake by itself within a beat.
    awaits_beat: bool,
    receiver: Option<Thread>,
}

impl<T> Default for Mailbox<T> {
    fn default() -> Self {
        let (mail, is_urgent, awaits_beat, receiver) = Default::default();
        Self(Mutex::new(State { mail, is_urgent, awaits_beat, receiver }))
    }
}

impl<T> Mailbox<T> {
    /// Adds mail, and wakes the receiver.
    pub fn post(&self, mail: T) {
        self.change(Some(mail), |_| true);
    }

    /// Adds mail, and wakes the receiver unless it waits for a beat.
    pub fn post_for_beat(&self, mail: T) {
        self.change(Some(mail), |state| !state.awaits_beat);
    }

    /// Adds mail, and leaves the waking to a later call of [`wake`](Self::wake).
    pub fn leave(&self, mail: T) {
        self.change(Some(mail), |_| false);
    }

    /// Wakes the receiver if it has any mail.
    pub fn wake(&self) {
        self.change(None, |state| !state.mail.is_empty());
    }

    /// From now on it is this thread that is unparked.
    pub fn receive_here(&self) {
        self.0.lock().receiver = Some(thread::current());
    }

    /// Whether the receiver may park. It says whether it will wake by itself within a beat.
    pub fn can_wait(&self, awaits_beat: bool) -> bool {
        let mut state = self.0.lock();
        state.awaits_beat = awaits_beat;
        // Mail may have been left for a beat that has just passed.
        !state.is_urgent && (awaits_beat || state.mail.is_empty())
    }

    /// Moves all mail to `taken`, which must be empty.
    pub fn take_now(&self, taken: &mut VecDeque<T>) {
        let mut state = self.0.lock();
        state.is_urgent = false;
        std::mem::swap(&mut state.mail, taken);
    }

    /// The same, once it is woken or the time is up.
    #[cfg(test)]
    pub fn take(&self, timeout: Duration, awaits_beat: bool, taken: &mut VecDeque<T>) {
        self.receive_here();
        let began = std::time::Instant::now();
        while self.can_wait(awaits_beat) && began.elapsed() < timeout {
            thread::park_timeout(timeout.saturating_sub(began.elapsed()));
        }
        self.take_now(taken);
    }

    fn change(&self, mail: Option<T>, wakes: impl FnOnce(&State<T>) -> bool) {
        let mut state = self.0.lock();
        state.mail.extend(mail);
        if wakes(&state) && !std::mem::replace(&mut state.is_urgent, true) {
            let receiver = state.receiver.clone();
            drop(state);
            receiver.inspect(Thread::unpark);
        }
    }
}

#[test]
fn mail_that_was_left_for_a_beat_is_not_forgotten_when_no_further_beat_comes() {
    let (mailbox, mut taken) = (Mailbox::default(), VecDeque::new());
    mailbox.take(Duration::ZERO, true, &mut taken);
    mailbox.post_for_beat(1);
    assert!(!mailbox.0.lock().is_urgent);
    mailbox.take(Duration::from_secs(3_600), false, &mut taken);
    assert_eq!(taken, [1]);
}
